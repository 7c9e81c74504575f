# Small depths with short visits

## Problem

`auto` starts at depth 6 and needs 1,200 updates to reach 40. With 0.5 s visits, the [checkpoints](cohort-checkpoints.md) were slower there than the pushed diffs of 0.5.0:
13.5 against 22.5 updates a second at depth 24, simulated on 600 sites.

The first guess was the download. It is only 0.3 s on average. `benchmarks/handoff/checkpoint_meter.py` showed finished visits waiting 0.7 to 1.0 s of a 1.9 s turnaround.
Updates commit in order, so each window of visits waits for its slowest, and a quarter of the sites have a slow link or GPU.

A max-plus model of the scenario's sites ranked the remedies, at depth 24:

| Each alone | Updates a second |
|---|---|
| As it was | 15.6 |
| The same in the first round, in which only the slowest GPUs are allowed for | 11.3 |
| That round, with the declared link rates known | 15.0 |
| Exact start distances instead of levels | 16.5 |
| Cohorts of one | 16.7 |
| A checkpoint before its commit | 17.5 |
| Half the bytes | 18.3 |
| No wait for the acceptors' receipts | 17.5 |
| Half the token's path | 15.8 |

## Changes

Simulated on 300 sites at depth 20, in three windows of 12 s from step 0. Each row adds to the one before:

| | Committed updates a second | MB an update |
|---|---|---|
| Before | 8.8, 10.8, 11.7 | 8.6, 11.1, 10.0 |
| [Rounding](rounded-checkpoints.md), and checkpoints before the commit | 10.3, 12.7, 13.7 | 6.6, 8.9, 7.5 |
| A lead from the declared link before a site's first visit | 10.6, 14.3, 14.3 | 6.8, 8.6, 7.7 |

The first two changes were not simulated apart.

**A checkpoint of an uncommitted record** can be discarded by an election, and its cohort's visits with it. That needs the record to reach this acceptor and not
the next quorum, and a tail of diffs had that risk already. An acceptor uses committed records while it has refused an update, or while its log needs a snapshot.

**Retries.** When a source failed, its cohort asked the next one within 100 ms. Each request was overdue and got its own checkpoint, which made the worst failovers on 120 real nodes
3.1 to 4.7 s long. A retry now waits 0.15 s for the others. Its effect on those failovers was not measured.

## Result

Simulated on 600 sites at `9d03b704`, which also has the longer runs and finer levels of that time, after a warm-up of 20 s:

| Depth | 0.5.0: a second, MB | Before | Now |
|---|---|---|---|
| 24, 120 s with a version | 22.5, 24.6 | 13.5, 11.6 | 17.7, 8.0 |
| 8, 100 s without one | 11.2, 18.9 | not run | 7.1, 13.3 |

**The regression is about halved at depth 24, and remains at depth 8.** On 300 real nodes, `auto` saved 4, 9, 11, 13, 14 and 16 updates a second in its first six periods of 20 s, at 9.0 MB an update.

At depth 8 the mean turnaround is about 1.15 s: 0.61 of visit, 0.2 until the receipts, and 0.3 from the ancestor to the start. That allows 7.8 a second.
0.5.0 neither waited for receipts nor for a late site, which yielded to the next one. What is left to try:

- The 20 Mb/s sites just miss the limit for a tail at depth 8, and so start after 1.35 s instead of 0.2. That is a tenth of the mean.
- A site with a slow GPU is unknown in the first round, and holds the token for 0.2 s on average. Only a yield avoids that.

## What did not help

| | Simulated, 600 sites, depth 24 | 300 real nodes, `auto`, 40 to 80 s |
|---|---|---|
| Cohorts of 8 from depth 24 | 17.7 a second, 8.0 MB | 11 and 13 a second in the last two periods |
| Cohorts of 4 up to depth 31 | 17.9, 8.8 (an earlier commit) | 11 and 12; 10.1 MB |
| A tail up to depth 31 | | 10 and 15; 15.3 MB |

The tail stays at 16. Without it, depth 8 on 120 sites has 7.1 instead of 9.1 updates a second, and 8.1 instead of 9.5 MB.

Replaying the real turnarounds showed why better predictions gain little there. Levels gave 16.9 a second, each site's previous turnaround 17.4, and hindsight 20.9. Most of the
spread is common to a cohort: a real acceptor sends a checkpoint 0.22 s after its record, of which 0.08 s are computation. Keeping the version in memory and not waiting for the
diff's write did not change that median.
