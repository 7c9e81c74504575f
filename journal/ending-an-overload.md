# Ending an overload

## Problem

With 2,000 real nodes, the walk nearly stopped once its acceptors were short of CPU time. The aim: starve the acceptors, or all nodes, for a minute at the full rate.
The rate should fall about in proportion, and be back within 30 s.

## Method

    python -m benchmarks.handoff.create_scenario --sites 120 --sites-per-region 20 --private --adapter-mb 16 \
        --train-ms 500 --publish-interval-s 120 > 120.json
    python -m benchmarks.handoff.simulate_data_plane 120.json 80 --cpu --scale 64 --warmup 8 --duration 15 \
        --windows 7 --fault starve:all --cores 0.2 --fault-windows 4

**Except for [one run](#on-real-nodes), everything here is simulated,** with [fixed costs of CPU time](simulated-cpu-time.md), one seed and one run each. An acceptor uses about 0.9 cores at the full rate.
The commits of a pair also differ by other work on the acceptors and the token. `benchmarks/faults/cpu_starvation.py` makes the same test on real nodes.

## What fed the overload

| Feedback | How it showed | Remedy |
|---|---|---|
| Late keepers caused downloads, each with a replay | The real run, and a scripted case | [Cumulative reports](late-keepers.md) |
| A read asked seven acceptors up to 24 times | 44% of all frames at 0.1 cores | [Backoff](bugs/retries-deepened-an-overload.md) while no quorum replies |
| Each uncommitted author repeated its record to the log every second | 13% of the frames, with the replies | Repeats follow the known delay of commits |
| Whole diffs were sent again after 1.2 s | About five copies of each diff | Eight times the timeout while no link changes |
| The `unstable` flag flapped | Seen with 12 sites. Advertisements were 17% of the frames with 120 | [It lasts for a stable run](bugs/unstable-flag-flapped.md) |
| Repeated requests for weights each started a replay | From the code | [Shared and bounded](bugs/unbounded-compute-jobs.md) |
| Visits that share cores overran their deadline | A scripted case | None. [A falling depth was built and removed](depth-under-overruns.md) |

Links are reliable streams, so a missing reply means a loss only if a link has gone down. The retries therefore back off while the number of live links is unchanged.
A probe that asks an acceptor whether it has a diff was not built: it would cost a third of the frames of a resend, and release 0.6.0 would not answer it.

## Results

Committed updates a second. Every row already has the cumulative reports, so the gain of those was not measured by itself.

| Starved | Share of an acceptor's need | Engine | Before | During the minute | First 15 s after | Next 15 s |
|---|---|---|---|---|---|---|
| Acceptors, 0.2 cores | 23% | Fixed timers | 49 | 7.1, or 14% | 43 | 47 |
| | | All remedies | 50 | 11.0, or 22% | 47 | 54 |
| All, 0.2 cores | 23% | Fixed timers | 50 | 4.8, or 9% | 38 | 47 |
| | | All remedies | 50 | 7.6, or 15% | 46 | 53 |
| All, 0.1 cores | 11% | Fixed timers | 50 | 0.5, or 1% | 36 | 47 |
| | | Reads, records and the flag | 50 | 1.8, or 4% | 30 | not run |
| | | Diffs too | 46 | 2.2, or 5% | 34 | 42 |

In the first two rows, sites that became acceptors during the minute were not starved. That raised the second row's last window, and the acceptors' mean to 0.24 cores.

`tests/simulator/test_cpu_starvation.py` repeats this on 20 sites with the checker on. It guards the property, but also passes with the fixed timers, which 20 sites are too few to show.

**A wrong guess:** I expected the overload to outlast its cause. With the cumulative reports it did not, even with fixed timers. The timers cost the rate during the shortage.

## On real nodes

    python -m benchmarks.faults.cpu_starvation 120.json results --lookahead-depth 40 --warmup-s 40 --recovery-s 45 \
        --starve acceptors:1 --starve all:1

One run of `205781c5`, on 13 cores of a shared machine, and none of release 0.6.0. A version spread just before the second phase.

| Starved | Cores before, during | Saves a second before, during | Back within |
|---|---|---|---|
| Acceptors | 2.0, 1 (50%) | 13.8, 7.8 (56%) | 10 s |
| All 120 nodes | 5.7, 1 (18%) | 9.5, 0.1 (1%) | 23 s |

So the overload ended with its cause, but with all nodes starved the walk nearly stood: 120 nodes need more than one core without any update, and their links timed out.
**The checker reported a violation of P5.** One site had its last turn 20 s after the shortage, and none in the following 375 updates, against a bound of 239. [Links that had seemed slow](bugs/cpu-shortage-left-slow-links.md) probably kept it off the route.

## The log's repairs

The rate still fell much further than the CPU time. These runs have 60 simulated sites in four regions at depth 24, with 10 reads a second. An acceptor needs 0.5 cores for the full rate of 18 to 20 saves a second.
All sites get 0.1 cores for 120 s, and the figure is that of the last 90 s. Each row adds to the one before it, with one seed unless it has two figures.

| Engine | Saves a second at 0.1 cores, or 20% | At 0.2 cores, or 40% |
|---|---|---|
| `ce50c40d` | 1.0, 1.4 | 6.1, 5.4 |
| Retries back off, a checkpoint is awaited while the turn is far, a queue is no suspension, and yields back off | 1.5 | not run |
| The limits of a log's lag, of a late record and of a download follow the time that a quorum takes to commit | 2.8 | 6.1 |
| The repairs from [the run of 2,000 sites](full-size-runs.md#why-checkpoints-were-late) | 2.7, 2.1 | 6.1, 6.4 |

A third seed gave 1.2 at `ce50c40d` and 2.3 at `b5633374`. With 120 sites at depth 40 and 0.12 cores, the same two commits gave 2.9 and 3.9, of a full rate of 31 and 34.
The rate is back 10 to 20 s after the shortage. Its first 15 s are slower than before with 60 sites, at 13 to 18 saves a second against 19 to 21, which I did not examine.

So a fifth of the CPU time gives 12 to 14% of the rate, where it gave 5 to 8%. Reads, statuses and witness rounds take about 0.03 cores whatever the rate, which allows about 15%.

**The feedback was in the log.** A record that waited at a busy relay arrived after its commit. The acceptor then fetched complete weights, for which another replayed 200 diffs. The slowest
acceptors reported a lag and got no more diffs, so that they needed complete weights again 15 s later. With fewer than five keepers, the receivers fetched weights too.
Such requests from the log fell from 12 to 25 in 30 s to about one, after the first 30 s. [The bug's file](bugs/late-log-fetched-complete-weights.md) has the changes.

**Wrong guesses.**

- Repeats and flapping flags were a third of an acceptor's frames, so I began with them. Without the other changes, that left the rate as it was. They stay because they are cheap, and free the CPU.
- Starting a read's backoff from the time of the previous read removed a fifth of its requests. It delays the reads of a busy site by a round trip, and was not kept.
- Half of an idle site's modeled cost was the benchmark's own error: it had scaled the weights, but not the rate at which versions are read back. The earlier tables include that.

## What stands in the way

**At a tenth of the CPU time the walk still nearly stands,** with 0.1 to 0.2 saves a second before and after these changes. The reads alone then take most of the busiest acceptor's time, which also relays them.
The real run with 1% was of this kind: on one core, the scheduler gives an acceptor the same share as each of the 119 other nodes, or 3% of its need.
These changes do not help there. 48 real nodes that used 1.7 cores were confined to one, and kept 21% of their rate before them and 25% with them (one run each, at only 2 saves a second).
About half of their CPU time is that of idle nodes, by [an earlier measurement](token-serial-path.md#what-did-not-work), and does not fall with the rate.

With all sites starved, the rate falls further than the CPU time. At 0.1 cores an acceptor still spent 0.045 on frames at 2 updates a second, where its share of the full rate's cost
is 0.012. Reads, witness rounds, statuses, advertisements and relaying do not fall with the rate. Its jobs took 20 ms an update instead of 9, probably since sums and cohorts get smaller.
The visits in flight also take 14 s of such an acceptor's time, so a save then waits up to 40 s.
