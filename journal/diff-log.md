# A log of diffs at the acceptors

## Problem

In 0.5.0 a vote and a save each needed the complete weights of their record. With lookahead, every acceptor applied every diff and wrote it as a file,
and so did every site between the start of its visit and its turn, only in order to acknowledge one update. Each proposal repeated all uncommitted
records, and each record had its own votes and certificate. On the 600 sites of `consortium-private.json`, the simulator needed 22 MB an update at
depth 24, most of it copies of diffs. The window of 16 records allowed about 50 a second. The goal was 120.

## Design

[protocol.md](../docs/protocol.md#the-log-of-diffs) has the rules. These were the choices.

### The log is the old chain of files

Elections, replacements, `recover`, labels and retention all ask one question: can this disk rebuild the weights with this hash? A separate log
with slots and offsets would have needed a second answer in each of them. The log therefore only adds a way to extend the existing chain of a snapshot
and diffs without applying the diff. The linear hash makes that checkable: the parent's hash plus the diff's must give the record's. The voting rule
kept its one line, no stored format changed, and a state directory of 0.5.0 needs no migration.

### A diff is appended when its record arrives, not when it is staged

The plan was to write at staging. A staged diff has no name yet, since its parent does not exist. It would need a second entry that links it, and its own
garbage collection for authors that never commit. Staging is only a hint, so the disk adds no safety there. The price is one write in the latency of a
commit, which the window hides.

### A segment is an immutable file

Eight diffs of 190 kB, measured on one busy disk, median of 10, three times alternately:

| | Time | CPU |
|---|---|---|
| A file each | 59 to 63 ms | 3.5 to 4.3 ms |
| One segment | 7.6 to 8.0 ms | 1.2 ms |

A file that grows would save one of a segment's two fsyncs. It would also need recovery of a torn tail, and would change under a backup tool that had hard-linked it.
The diffs that arrive during one write form the next, so there is no timer, and at a low rate each diff is still a plain file.

### The acceptor's state is still written whole

The plan was a write of constant size, with the accepted entries in a ring of rows. Measured in the same way, median of 40:

| Write | Time | CPU |
|---|---|---|
| 3 kB, two entries | 8.0 ms | 0.4 to 0.6 ms |
| A ring: the same, and eight new rows | 0.8 to 8.0 ms | 0.5 to 0.8 ms |
| 52 kB, the usual 40 entries | 0.8 to 8.0 ms | 0.6 to 0.9 ms |
| 170 kB, a full window | 1.6 to 8.0 ms | 1.3 to 1.4 ms |

The fsync decides, and one write serves a batch. The ring would save 0.2 ms in each of 15 writes a second, and a damaged database could return its rows from
different times. It was not built. The window bounds the write. The labels of the weight files, which share it, are cut to the newest 64 diffs.

### Gaps are bridged by elections, and votes by hashes

A holder has only the certified anchor and two records, and may learn a certificate in between. It keeps its token if the records' election ids show one line,
as witness rounds already assume. A wrong guess there could only produce a proposal that nobody accepts: an acceptor votes only along parent hashes from its anchor.
The same test tells a receiver that a much later certificate covers its record, so it needs no message beyond the witness round.

### Five keepers, or the receiver's own weights

In 0.5.0 a save was on the four voters and the receiver. A receiver with only its diff is no fifth copy, so the round now says how many disks reported the weights.
With fewer than five, the receiver falls back on storing weights. `models/diff_log.pml` checks this. Its mutant without the rule that a site keeps its newest
weights passed at first, because the model let a pin reach across a missing diff, which the code does not.

### The learner is permanent

It was meant to exist only before a rotation. Then a test wiped all seven acceptors of 24 sites at step 117: `recover` resumed from step 0, because no version had
been published. In 0.5.0 the receiver's disk would have had everything. The guaranteed number of disks was the same, and the usual number had fallen from eight to seven.

| Option | |
|---|---|
| Rebuild from the receivers' diffs | Needs a survey and a transfer of up to 14,000 diffs, and fails wherever an author and its receiver were both acceptors |
| Send one more site the witnessed weights in each round | 3.5 MB a second for a 16 MB adapter, and the copy comes after `saved` |
| **Keep the learner all the time** | One more copy of each diff. It gets them from the authors, so it needs no acceptor |

The same test now resumes without an operator. If the learner's disk is lost too, the loss reaches back to a former acceptor or a version, where 0.5.0 lost only the last
saves. [diff-backups.md](diff-backups.md) closes that with the first option after all.

## What each change gains

Simulated with `benchmarks.handoff.simulate_data_plane`, one run each, with one change undone. Runs differ by about 8% in rate and bytes from the order of events alone.

120 sites with the links of `consortium-private.json`, depth 100, 12 s. The token's hops limit the rate to about 36 a second:

| Undone | Updates a second | Per update, in the messages concerned |
|---|---|---|
| Nothing | 36.9 | Proposals 39 kB; votes and commits 17 frames; diffs 2.1 MB |
| Two records in a proposal | 35.8 | Proposals 166 kB |
| Batches | 36.2 | Votes and commits 35 frames |
| Batches, and one collector of votes | 36.8 | Votes and commits 45 frames |
| The window of 128 | 36.8 | |
| The learner | 36.3 | Diffs 2.1 MB, within the noise |

The same sites with 1 Gb/s everywhere, 2 ms within a region and visits of 0.3 s, depth 119, 4 s:

| Undone | Updates a second | Frames of votes and commits |
|---|---|---|
| Nothing | 145 | 6.3 |
| Batches | 136 | 14.7 |
| The window of 128 | 117 | 6.8 |

Choosing acceptors few links apart looked like a gain of a sixth in one run, and like a loss in another. Over 30 rotations and 300 authors among the 600 sites,
a diff crosses 15.3 links instead of 16.4 (modeled). The spread over six regions decides most of it.

## What failed

- **Slow links had relied on the token's wait.** In 0.5.0 the walk slowed down until a slow site had its weights. Without that, the queue toward an acceptor behind a
  backup link grew by 10 diffs a second for good. Four things fed it: staging, requests that timed out and were repeated, each new learner's 64 requests at once,
  and receivers that asked for the weights of every new witness round. Now an author skips a site that owes two receipts, requests have a window and a backoff,
  a fetch keeps to one record, and a site whose received diffs pile up leaves the route.
- **The ledger then starved that site's versions.** Its rows alone fill 0.1 Mb/s. A site that downloads a version now asks for rows only every 20 s.
- **The record's estimate of the interval starts at the length of a visit,** and falls by 5% an update. For the first 70 updates no acceptor counted as too slow.
- **A new acceptor waited forever** for the diff of a record that it had seen as a holder, before it followed the log. Two of the first 200 random schedules with lookahead found it.
  The log now fetches weights whenever no diff is on its way, whatever the cause.
- **Terms counted in slots** ended every few seconds at the full rate. They now last two visit deadlines, which also makes the simulator's short schedules rotate.

## Failover

The time from a kill of the holder, the collector of votes or another acceptor until saves resume. The simulated rows are from
`benchmarks.faults.simulate_failover`.

| Where | Saves a second | Kills | Median | Longest |
|---|---|---|---|---|
| 20 real nodes on a saturated host, depth 12 | about 6 | 61 | 0.83 s | 1.61 s |
| 120 simulated sites, depth 100 | about 30 | 12 | 1.05 s | 2.08 s |
| 40 simulated sites, 1 Gb/s, depth 39 | not recorded | 38 | 0.81 s | 1.66 s |

At the full rate, about 15 saves a second, on 120 real nodes at depth 64 with 16 cores that were 89 to 96% busy (`benchmarks.faults.failover --kills-only`, a kill about every 5 s, one run each).
The figure is the longest time between two saves, which is 1 s without a fault:

| State | Kills | Median | Longest | Over 3 s | Dropped visits |
|---|---|---|---|---|---|
| With the backups of diffs | 28 | 1.24 s | 4.40 s | 2 | 0.7% |
| A new acceptor is the last source of checkpoints | 27 | 1.34 s | 3.32 s | 4 | 0.5% |
| An earlier second round after an election or a term | 28 | 1.17 s | 4.74 s | 2 | 0.6% |

Other changes came in between, and the runs are too short to show a gain from either rule. An election takes about 0.5 s. Most long gaps have none: the token waits for a cohort whose
checkpoint was lost, and whose sites then ask one by one and each get their own. 600 sites were not measured. [Later runs](failover-under-lookahead.md) found other causes.
