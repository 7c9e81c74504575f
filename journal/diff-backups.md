# Backups of diffs outside the log

## Problem

With [the log of diffs](diff-log.md), a receiver acknowledged a save with one diff on its disk. If the seven acceptors and the learner then lost their disks,
nothing read those diffs, and the receivers deleted all but their newest eight. A recovery fell back to a former acceptor or a version, up to minutes of updates earlier.
In 0.5.0 the last receiver outside the committee had complete weights, so the same fault lost nothing that such a site had acknowledged, and needed no operator.

## What a fix needs

A chain of diffs is only as durable as its weakest link, so reading the receivers' diffs is not enough. An update whose author and receiver both keep the log
has no copy outside it. That is one update in 11 among 24 sites. Among 600 it is one in 6,400, and a version's interval has 3,000 updates at 25 a second (modeled).
A receiver and an author that both stop at the handoff leave the same gap.

| Option | |
|---|---|
| Every receiver stores complete weights, as in 0.5.0 | A snapshot of traffic for each update, which the log exists to avoid |
| A ninth site keeps the log | It only moves the same fault one disk further |
| A receiver also stores the diffs of the preceding log sites | It has two records, and a run of passes hides earlier ones. It does not cover stopped sites |
| Members list their diffs in the replies of a witness round | A round ends with half of the replies, so the evidence would come a round late |
| A site outside the log stores complete weights for each gap | A snapshot in nearly every round of a small consortium |
| **Author and receiver send a receipt to the coordinator, which fills the gaps** | Two small messages and one more write for each update. The receipts travel while the acceptors vote |

## Design

[protocol.md](../docs/protocol.md#the-log-of-diffs) has the rules.

- **Evidence precedes the save.** In release 0.6.0, a round reported its five keepers only if every update up to its record had a receipt from outside the log. Otherwise it reported none,
  and the receivers stored complete weights. That was not enough: see [fresh evidence](backup-evidence.md), which has today's rule.
- **A new coordinator gets the recent receipts again.** Authors and receivers repeat their receipts to a new coordinator until their records are witnessed.
  Asking them was not enough: on 600 overloaded nodes the coordinator moved, had missed records, and saves waited 35 s for complete weights.
  Repeats were not enough either. A site outside the log learns of a rotation from the next round, so until then it sent receipts and answers to the old coordinator.
  That round then reported no keepers, and saves on 600 real nodes paused for 2.9 and 3.7 s at two rotations. The old coordinator now forwards the receipts of the last 3 s.
  If a diff stays without a receipt, it has one site store complete weights.
- **Receipts link by the hashes of their bases.** At first the coordinator matched them with its own records, and took a record that a certificate had overtaken for a gap. On 300 loaded nodes,
  the rounds then reported no keepers for seconds, and a hundred receivers fetched complete weights at once.
- **Deletion is decided by one disk.** A site deletes a diff only when it has verified weights that contain it and are on the witnessed line. Certified weights would not do:
  a replacement can abandon them and reuse their steps. So for every update, a site that once had its diff has the diff or later weights, and the newest such weights plus all
  later diffs rebuild the chain. This needs no message and no timeout. Every site downloads each version anyway. Without versions it fetches a snapshot for every
  eight snapshots' worth of diffs.
- **A site that joins the log takes its backups along,** so another site then stores complete weights. The first design relied on the acceptor that leaves. But none leaves for a
  learner, and on 24 real nodes the loss of the log paused the walk: two early diffs were only at the site that had become the learner. After a new learner, saves wait until the other sites' receipts, or such weights, cover every update.
  Always waiting for a download delayed the saves of 600 loaded nodes for seconds at each rotation, and for 40 s during a version's spread, as far as their events show.
  The acceptor that leaves therefore sends a receipt for its log, so only the few updates since then matter. The same holds if it returns as the learner.
  Release 0.6.0 let saves go on after a new acceptor; they now wait there too, if they depend on that site.
- **The rebuild precedes the old rules, and changes none.** It ends with an ordinary snapshot at the candidate, which the next survey or call finds.
  Diffs are summed 32 at a time. If a sum fails its hash, they are applied singly, and the damaged one is fetched from its other site.

## Small consortia

The promise check on 11 real nodes restored all sites but one. The recovery dropped three updates that this site had acknowledged: it had their diffs, and not those between them.
Ten disks at once are plausible only where they are nearly all. With up to 16 members, every member therefore keeps the log, and a receiver waits for its own copy, as in 0.5.0.
That at most doubles the copies of a diff. Complete weights at each receiver would cost twenty diffs an update. A member that cannot keep up gets no diffs. In 0.6.0 it saved as in a large consortium; it now downloads the weights.

## The bound

With more than 16 members, the weights of step u can be rebuilt exactly if, for every v up to u, some disk has the diff of v or complete weights of v or later.
Those disks are the *fatal set* of v. A save is lost if and only if one such set is lost whole, so the smallest one says how well it is protected.

Its size, from the files on the simulated disks: least, median and greatest of 30 saves, on 60 sites at depth 24, without versions.

| Later saves | 0.5.0 | Backups of diffs | And a snapshot at every 128th receiver |
|---|---|---|---|
| None: when `saved` is logged | 7, 8, 12 | 9, 9, 10 | 9, 9, 13 |
| 20 | 19, 25, 31 | 9, 9, 10 | 9, 10, 13 |
| 40 | 25, 39, 49 | 9, 9, 26 | 9, 9, 13 |
| 300 | 60 | Not measured | 11, 14, 53 |

The larger figures of the last two columns are sites that fetch weights to release their diffs. With versions they need not, and the middle column stays at 9 until the next one.

- **By number, a save is logged with no less protection than in 0.5.0.** It takes nine disks, where seven or eight sufficed. Without a learner it takes eight: we first stated nine
  for all saves, and an independent check on real nodes refuted that. In two runs with terms of under a second, 8 and 21 of about 100 simulated saves had eight. When log sites lag, the rule demands five disks with the weights
  and a backup, or else the rule of 0.5.0 itself: four voters and the receiver's own weights.
- **By set, it is not.** The log and the backups of an earlier update lose a save whose receiver survives. In 0.5.0 they did not. To avoid that, each receiver needs the exact weights of
  its record. It lacks all the updates since its visit began, whose sum is 1.6 to 2.7 MB for a diff of 0.15 MB. That is a second checkpoint for every update, and the cost that the log exists to remove.
  An expected failure demanded this of 17 sites. It is replaced by the tests of the bound, in `tests/engine/test_loss_bound.py`.
- **Older saves gain disks more slowly.** In 0.5.0 each later receiver added one. We had compared only the moment of the save, and missed that a fault of nine disks now cost
  everything since the last version: up to 3,000 updates, where 0.5.0 lost the last one or two.

| Option for the third point | |
|---|---|
| Every site stores the weights on which its visit starts | No traffic, and the growth of 0.5.0. But private checkpoints are rounded, so they rebuild nothing |
| The coordinator asks a nearby site for a snapshot now and then | The same four sites get them all, and may share a fault with the coordinator |
| **The receiver of every 128th update after a version stores a snapshot** | No message or state. The sites are spread like the route. One snapshot for 128 checkpoints, and none if versions come sooner |

Each answer takes an acceptor's compute thread for a sum of up to 256 diffs, which is why the interval is no shorter. It was not tuned.

## Rows

An author stores its record's row, and a request for a diff's backup carries one. That left out a pass between two log sites, and the end of a term, whose row needs its certificate.
In 0.6.0 the coordinator sent both to a site outside the log, and no save waited for that. They now [travel with the round](bugs/save-did-not-wait-for-rows.md).

## Checks

In release 0.6.0, `models/diff_backups.pml` had the receipts, the deletion of files, a new learner and a replacement. Its first version failed: a snapshot that a replacement abandons can have been the only backup of
a witnessed update. The candidate's own copy covers that until the next backup, which precedes the next save, and the model now says so. It also showed that a newer snapshot must not release an older one
before it is witnessed. The code had that rule only as a side effect of another pin, so a test now holds it. Two sites with two records did not fit in 6 GB, and a variant with only one delayed receipt had no fewer states. The simulator checks the backups of every save against the disks' files.
