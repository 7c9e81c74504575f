# A save rests on fresh evidence

## Problem

Release 0.6.0 promised that the loss of every log disk loses no save. Real nodes broke that in two ways: [a save without a backup](bugs/save-without-a-backup.md), and
[a backup that was lost and still counted](bugs/lost-backup-never-made-again.md). The rule was spread over the protocol's saves, a flag in its environment, the coordinator,
the tracker and the receiver, and only the first was under traces. [Backups of diffs](diff-backups.md) has the design that this one repairs, and [round snapshots](round-snapshots.md) the one that followed.

## What is gated

| Option | |
|---|---|
| Every receiver, also a log site, waits for a round that reports backups | Saves are safe. But the record is final without one, so the loss of the log still needs `recover`, and a version can be published from it |
| Members refuse a round without evidence | Each would need the receipts, and release 0.6.0 does not refuse |
| **The coordinator starts and ends a round only with evidence** | One function, `backups.may_witness`. Saves, versions and the ledger already wait for rounds |

A round for the record that is already witnessed needs no evidence, so read leases are renewed while saves wait.

## When a receipt ends

| Option | |
|---|---|
| When the manifest or the site reports a removal, a wipe or a restore | A destroyed disk reports nothing, and an image looks like a reboot |
| When the site's voter id changes | It spares a repair after a plain restart. But a site that is down still counts, and nobody knows what will return |
| Every backup site confirms in each round | Exact, but a round ends with half of the replies, and would have to wait for up to a hundred particular sites |
| **When its process is no running member in the link state** | No message, and no case for each kind of loss. A restart can cost a repair that was not needed |

Receipts are kept, and judged when they are used. A site that was only cut off counts again when it returns, and so does an acceptor that leaves the log.
What remains is the time that the link state needs to show a silent stop. No design removes it, since a disk can fail just after its last word.

## The evidence

- **Exact weights.** 0.6.0 let a snapshot cover all earlier records. A replacement knows only the newest certificate and the newest acknowledged one, so a snapshot between them helps nothing without `recover`.
  A round that is stuck at a gap therefore moves on to a later certificate, of which the coordinator keeps one from each interval.
- **Short chains.** Sites now report every snapshot that they store: versions, and that of each 128th receiver. A save then depends on at most about 128 diffs, and most restarts need no repair.
- **A site that joins the log.** We first meant to repair after it has joined, as 0.6.0 did. That leaves saves exposed at each new learner, without any fault. The record that names it now waits
  until the evidence does without it. The sites of the witnessed record's log are excluded too, unless the two logs leave nobody, as they can among 17 members after a replacement.
- **A new coordinator.** Asking all members costs 600 replies at each move, and a snapshot costs a download, both when the acceptors are overloaded. Instead each round sends the log's sites the set of processes
  on which it rests. The next coordinator counts that as one snapshot, which ends with any of them.
- **Small consortia** have no backups any more. They served only members that get no diffs, and with nine members one slow site got them all. Requiring them would have made one site a condition of every save.

## Beside release 0.6.0

Nothing stored has changed. The receipt has one appended field, and two new messages need no answer. A receipt of 0.6.0 is bound to the process that its site advertises on arrival.
A coordinator of 0.6.0 keeps its old rule, so the promise holds once all acceptors run this release.

## The model

`models/diff_backups.pml` now wipes, restores and removes disks outside the log, and lets the coordinator notice that late. The old model ran out of memory with two sites and two records.
We first left out late receipts, believing that they only allow fewer rounds, and bounded the number of files. A review found that [too loose](bugs/looser-checks-of-backups.md): a late receipt of a lost disk allows more.
The model now keeps only the receipts that were sent, and lets a round use any of them. That covers every order of arrival with fewer states. Each of its 18 mutants fails.

## Tests that changed

- Two tests dropped all receipts and expected receivers to download weights. Now nothing is witnessed without a receipt: one asserts that, and the other drops the keepers' replies instead.
  It waits for the first download, which came 0.5 s after its fixed window, and counts the downloads of one more second.
- Three tests of rotations named the tracker's old method, expected a snapshot where a diff now closes the gap, or blocked the download that the first round after a replacement now needs.
- `test_site_that_returns_shortly_before_its_turn_passes_at_once` failed with seed 0, because the new messages shifted the random delays. Its site must return while a round's last turns are planned,
  which takes milliseconds. The setup now samples more often and repeats until that has happened. Its assertions are unchanged.

## Cost

Simulated: 32 sites at depth 12 with visits of 2 s, links of 4 Mb/s, 100,000 parameters and no version, for 40 s. Each cell has seeds 0, 1 and 2.
With restarts, a random site outside the log is down for 3 s of every 5. The delay runs from `proposed` to `saved`.

| | Updates | Median delay, s | Longest delay, s | kB on all links per update | Downloads for repairs |
|---|---|---|---|---|---|
| 0.6.0 | 223, 231, 228 | 0.45, 0.43, 0.47 | 0.79, 1.03, 1.02 | 458, 460, 445 | |
| Now | 223, 222, 227 | 0.45, 0.45, 0.47 | 0.79, 0.77, 0.81 | 455, 472, 448 | 0, 0, 0 |
| 0.6.0, restarts | 195, 216, 220 | 0.52, 0.41, 0.50 | 1.11, 0.80, 0.82 | 499, 489, 469 | |
| Now, restarts | 194, 207, 222 | 0.48, 0.45, 0.45 | 0.94, 1.35, 0.83 | 504, 504, 475 | 2, 1, 1 |

Without faults the cost is within the spread of the seeds, since rounds already waited for the usual receipt. One restart in six needed a download, and all saves wait for that:
0.2 s here, and up to 34 s for 84 MB on a link of 20 Mb/s. The first round after a replacement waits for one too, and so do the reads that need its lease.

On 600 real nodes, on one machine with 32 cores: `python -m benchmarks.handoff.summarize_bench scenarios/consortium-private.json results --duration-s 180`,
three runs each in turn, of `29ce6def` and `69fdf3cf`. The delays are those of the updates proposed in the first 170 s, all of which were saved.

| | Updates a second | MB per update | Median delay, s | p99, s | Longest, s | Longest time without a save, s |
|---|---|---|---|---|---|---|
| Before | 11.8, 13.1, 13.0 | 8.9, 8.5, 8.7 | 1.26, 1.25, 1.22 | 3.8, 3.0, 3.7 | 5.0, 3.4, 4.7 | 2.0, 1.8, 2.1 |
| After | 12.5, 12.9, 13.6 | 8.5, 8.7, 8.4 | 1.22, 1.24, 1.23 | 2.9, 3.2, 2.7 | 3.8, 4.2, 3.3 | 2.6, 3.0, 2.0 |

No difference exceeds the spread, except the last column: two runs had a longer pause in their first 11 s.
No run requested complete weights or refused a read. These runs have no faults, so the cost of repairs at this size is not measured.

## On real nodes

- 24 nodes, 20 times in a row: a site outside the log was wiped, 9 times one with an only backup. 1 to 8 s later every log disk was wiped.
  The other disks always held the newest save, and the walk resumed by itself within 6 to 16 s.
- 24 nodes were upgraded from 0.6.0 one at a time, and one returned to it. Saves went on with the old and with the new log. With three old sites left, the walk survived the loss of the log.
