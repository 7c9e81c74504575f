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
3.1 to 4.7 s long. A retry now waits 0.15 s for the others. [Later runs](failover-under-lookahead.md) have the result.

## Result

Simulated on 600 sites at `9d03b704`, which also has the longer runs and finer levels of that time, after a warm-up of 20 s:

| Depth | 0.5.0: a second, MB | Before | Now |
|---|---|---|---|
| 24, 120 s with a version | 22.5, 24.6 | 13.5, 11.6 | 17.7, 8.0 |
| 8, 100 s without one | 11.2, 18.9 | not run | 7.1, 13.3 |

**The regression is about halved at depth 24, and remains at depth 8.** On 300 real nodes, `auto` saved 4, 9, 11, 13, 14 and 16 updates a second in its first six periods of 20 s, at 9.0 MB an update.

## A tail for slow links

In the second round at depth 8, the sites at 20 Mb/s started 1.27 s after their weights instead of 0.15, and each held the token for 0.33 s instead of 0.1.
Their diffs would take 64% of the link at the planned rate, and the limit for a tail was 60%. Each change alone, simulated on 120 sites at depth 8, for 24 s after 16 s:

| | Committed updates a second, seeds 1 and 2 | MB an update |
|---|---|---|
| Before | 7.8, 7.5 | 9.2, 9.7 |
| **A limit of 70%** | 9.3, 9.0 | 11.3, 10.8 |
| 85% | 9.9, 9.5 | 10.9, 10.7 |
| 75% at the measured rate. At depth 12 it gave 12.0 instead of 10.5 | 9.9, 9.5 | 10.9, 10.7 |
| 85%, and an earlier checkpoint so that the tail catches up | 9.8 | 15.2 |
| Diffs of a tail before their fsync | 8.8 | 8.6 |
| The same with 85% | 9.6, 9.8 | 10.0, 9.1 |
| An update after one receipt instead of four | 8.4 | 9.9 |

The measured rate and a limit of 90% failed an existing test: while the typical turnaround is briefly too high, they give a tail to a site that needs 130% of its link.
The need of that site was 74% at its lowest, so 85% would fail too. The fsync gained nothing on top of 85%, and one receipt lets a bad uplink stall the commits.

On 600 simulated sites at depth 8, in three windows of 45 s, the limit of 70% (`926d5808`) gave 7.8, 7.8 and 8.8 updates a second, against 7.8, 6.9 and 6.8 (`30b55e34`).
An update took 13.0, 15.7 and 16.6 MB instead of 11.7, 14.1 and 15.2. So the gain comes with the second round, and depth 8 stays below the 11.2 of release 0.5.0. Depth 24 has no tail and is unchanged.

## The remaining bottleneck

With a mean age of A, A + 1 updates are under way, so the rate is (A + 1) / T, where T is the mean time from an update's ancestor to its record. Simulated on 600 sites in the first round:

| Depth | Pushed diffs and yields (`bde35868`): a second, mean age, T | Checkpoints (`30b55e34`) | Roofline: T is the mean visit, 0.61 s |
|---|---|---|---|
| 8 | 11.0, 7.7, 0.79 s | 7.8, 8.1, 1.17 s | 14.8 a second |
| 24 | 20.5, 25.0, 1.27 s | 15.9, 23.9, 1.56 s | 41 a second |

A wrong guess was that the old design bought its rate with older updates. At depth 8 the 1.17 s are 0.24 until the start, about 0.55 of the visits that did not pass, and 0.4 from the end of the visit to the turn.
Of that, about 0.2 are the receipts. The rest is the wait behind a site whose GPU is not yet known to be slow: one at half the speed holds the token for 0.36 s, and the slowest for 0.7.

Only a change of the order avoids that wait. A yield is a second turn in one round, which the [bound on the wait](../docs/walk.md#the-bound-on-the-wait-p5) would have to count. A holder that picks a ready successor
needs no further turn, but a site knows that it is late only when the token is already there. Neither was built. `auto` reaches depth 24 after about 450 updates, so a walk loses about 15 s, once (modeled).

## The ramp of a fixed depth

A new walk starts 65 visits, and each update adds one. With visits of 10 s at depth 320, 600 simulated sites had 5, 53, 81, 155, 266, 310 and 283 computing in the first seven periods of 12 s, counting saved work.
Without a ramp, all but the first period could be full. Doubling with each turnaround would give 0, 65, 130, 260 and 320, so the ramp costs two periods by design.
The unknown slow GPUs cost one more: the depth grows only with updates, and the token waits for sites that take 20 or 80 s.

That is about 35 s of the full rate, once in a walk. It was left, because 320 simultaneous starts had [stalled 600 nodes on one host](data-plane-at-scale.md), and a steeper ramp could not be run there again.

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
