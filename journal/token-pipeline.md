# Twenty updates a second through one token

## Problem

With lookahead, `consortium-private.json` saved 7 updates a second at depth 8, and no more at depth 16.
Of the 142 ms of an update, 66 were spent waiting for unfinished visits and 42 in the holder. The goal
was 1,000% of the sequential ceiling from step 0, a mean of 16.4 updates a second, which needs about
20 at the peak because the depth starts low.

## Roofline

| limit | formula | updates a second |
|---|---|---|
| The age that the model tolerates | (depth + 1) / turnaround. The turnaround runs from an ancestor's record to the turn: at least the mean visit, 0.61 s | 28 at depth 16, 41 at 24 |
| The token with its diff | 29 ms on the route, 56 ms if regions alternate | 34, 18 |
| The token as a header | 10 ms, or 36 ms | 100, 28 |
| **A holder that needs its parent's weights** | a 20 Mb/s site must receive 2 MB of weights and every diff from then until its turn: 2.5 MB/s / (141 kB + 2 MB / 47) | **13.6** |

The last row decided the design. One site in eight has such a link, so one of them is always about to
hold the token. No order of sending helps, because the limit is that site's downlink.

## Options for the token's path

| option | result |
|---|---|
| Send the diff ahead of the token | Not built. It shortens the second row and leaves the last. While the depth is the limit, a result is also ready only just before its turn |
| Put all slow links in one part of the round | Not built. About 20 a second on paper, but 76 small clinics would train in a row, which [costs quality](region-mixing.md) |
| A hash chained over the diffs | Not built. It is no function of the weights, so fetched weights could not be verified |
| A linear hash for every record | Rejected. Analysts and audits would lose the cryptographic hash of a version |
| **A linear hash for early updates that are not versions** | Chosen. The holder needs only the parent's header |

The linear hash has six lanes modulo 2^32 - 5. Each row of 256 weights is multiplied by a fixed matrix
of 13-bit coefficients, exactly in float64, and the result by a 32-bit multiplier for that row and lane.
An error that does not depend on those constants escapes with probability 2^-78. On one core it takes
1.0 ms for an update of 570,000 deltas, 1.2 ms to check the changed pages of the result, and 8.6 ms for
4 million weights. The sequential walk never computes it.

It cost the [delay correction](lookahead.md), which needed the parent's weights. Three things then
had to follow:

- **Headers overtake each other's diffs.** A follower saw a gap and fetched 2 MB at once: 15 MB of
  fetches for each update in the first run. Every proposal now names the diffs of all its records.
- **An author can stop with its diff half sent,** while up to 16 records build on it. The holder then
  resigns after 0.3 s. The sites of the discarded records keep their results and propose them again, so
  no budget is lost. They do so once: a result with a wrong hash would otherwise block the walk for good.
- **A receiver may have passed the token on before it has the weights to save.** It keeps fetching them.

## Options for slow sites

| option | result |
|---|---|
| The token waits, and a site that was slow starts earlier (0.3.0) | 42 ms an update. It does nothing in the first round, and raises the mean age 22% above the depth |
| Overtaking across rounds | Not built. It would raise the bound on a site's wait |
| The holder skips any site that has not reported a result | Not built. Worked through by hand, one site that is skipped 20 ms too early makes every later site yield |
| **The site itself yields, within its round** | Chosen. A round stays a permutation, so the bound and its proof stay. Late sites count toward the depth |

- The first version let a site start on any weights that it had once they trailed the token by half the
  depth. A site with old weights in memory then trained at four times the depth, although its
  prefetch was about to end. Only a late site and one on a slow link may do that now.
- The first version yielded after 50 ms. On real nodes 24% of the records were yields, of 89 ms each,
  which was 37% of the time, and most came from sites that were about to finish.
- A site that takes 4 s stalled the end of most rounds for about 2.5 s, since nothing may overtake it there.
  The walk state now lists such sites, and they are planned before a round's end.
- A visit that started only when the token arrived did not count the late sites in its age. A yield to
  one of them then dropped it, which cost 38 visits in 15,558. The simulator's checks had passed, because a
  drop breaks no promise; it showed as stalls of one visit in the log of a real run.

## Following the bottleneck

All runs have 600 real nodes. Those on one machine shared it with other jobs, at 82% to 95% CPU, so they rank
causes and do not measure gains. No change has a switch, and only the last two rows of the second table were
measured by themselves, in the simulator.

| version | machines, depth | updates a second | what limited it |
|---|---|---|---|
| Before | one, 16 | 6.4 | waiting for slow sites, and the holder |
| Readiness and the linear hash | one, 16 | 5.8 | the header followed the diff's path, and took 123 ms. Fetches for gaps |
| The header leaves first, on the path of least delay. Gaps wait. [Slow links get no diffs](traffic-per-update.md) | one, 16 | 11.6 | CPU |
| The same, with runs of 6 in a region | six, 16 | 14 | yields, and 340 ms from a record to the visit that starts on it |
| Fewer yields, slow sites planned early, depth 24 | six, 24 | 18.4 | the token: 55 ms an update |

Of those 55 ms, 31 are the header's path, including the detours to late sites, about 10 the holders'
work, and the rest short waits for results. The holder needs 3 ms of CPU before the header leaves, of which
1.6 plan the route. Results are then ready 310 ms before their turn, so more depth adds only age.

| smaller change | evidence |
|---|---|
| A version's record also has its linear hash, and a slow link leaves staging to the next site | The child of a version stalled the walk for 6.5 s on a 20 Mb/s site, while the acceptors spread that version |
| A late update is moved to its parent's finer grid without the weights | Each halving of the grid stalled three sites for 0.6 to 1.6 s |
| The walk's clock is timed by the sites on the route | Depth 16 had staged no version in 140 s. Now 915 s gave 7 versions at an interval of 120 s |
| Terms are 1 + depth / 2 times as long | Not isolated. Each new acceptor fetches complete weights, which was every 3 s |
| The trainer keeps its measured speed for five minutes | That measurement took 210 of the trainer's 280 ms of profiled CPU for each visit |
| The site that starts on a diff gets it by the fastest path | Simulator on the scenario's links, depths 6 and 14: 95 to 76 ms and 115 to 92 ms until that start, and 3% more updates |
| Other sites start later while the mean age is above the depth | The mean age had been 1.2 times the depth. Simulator at depth 14: 15.5 to 13.7, for about 5% of the rate |

`max_slots_in_flight` stayed at 16: a save takes 300 ms at the median, which is 6 records.

## Whole runs

These runs precede [the second pass](#the-second-pass). The target of 1,000% was met only with the first margin of 4.15, which
[the quality runs](lookahead.md) then lowered to 2.15 and to 1.6. While the depth is the limit, the number of steps
goes with the square of the margin. A model in which an update takes the greater of 0.82 s / (depth + 1) and 54 ms gives:

| margin | turnaround of 0.69 s, no floor | the model | measured |
|---|---|---|---|
| 4.15 | 2,054% | 1,076% | 1,032% |
| 2.15 | 1,514% | 885% | 646% |
| 1.6 | 914% | 643% | not measured; 508% with the second run's rate at each depth |

The second run leveled off at 13 updates a second, not 18. One of its six machines was saturated: its
visits overran by 354 ms against 35 to 80, and its sites of normal speed yielded 467 times against 28 to 130. It also held
the mean age at the depth. It was not repeated, so a regression between the two commits is not ruled out: on the
other machines, the holder's time up to the diff's departure had doubled to 10 ms, after the header.

With the 15 faults, on one machine of which other jobs took 14 cores, the stalls were 0.4 to 3.1 s, and 12 of about 8,100
visits were dropped. Three of the nine kills stalled for 1.7 to 2.4 s. Where that was traced, the
regeneration began late, or the new holder took 0.8 s for its update.

## The sequential walk

`loopback-16mb.json`, 15 s, old and new alternately on an idle machine: a median overhead of 57.5, 48.5 and 48.8 ms at
`3c1c850`, and 46.7, 42.6 and 36.2 ms at `ac9db4c`. The gain belongs to other changes between those commits.
The runs show only that the default did not get slower.

## The second pass

`benchmarks.handoff.token_times` splits an update's time. On the six-machine runs it showed that the turnaround above
depth 8 is mostly the age of the weights at slow links: 2.0 s at 20 Mb/s, against 0.1 to 0.4 s elsewhere, which adds 0.25 s to the mean.

The simulator ran the scenario's sites and links with `region_mixing=local`, with weights, rates and chunks all divided by 16, and with
every visit time known as in a second round. Each cell is one run of 450 to 600 updates, so 3% is noise. It has no CPU limit.

| updates a second, yields per update | depth 5 | 7 | 9 | 16 | 24 | 24, with 5 ms more per link of a proposal |
|---|---|---|---|---|---|---|
| Before | 7.5, 0.27 | 8.7, 0.34 | 11.0, 0.19 | 17.6, 0.22 | 23.3, 0.23 | 21.2, 0.16 |
| Longer leads, and more sites follow | | | 11.3, 0.24 | 16.4, 0.20 | 23.7, 0.17 | 21.2, 0.14 |
| And slow sites start early | 7.8, 0.19 | 10.4, 0.17 | 11.4, 0.26 | 17.3, 0.07 | 23.4, 0.10 | 22.4, 0.08 |

- **Leads.** A follower's prefetch gets only the part of each interval without a diff, and its lead was cut off at 16 updates. At
  depth 7, a 20 Mb/s site started 1.0 s after its ancestor, and now 0.27 s. That is the gain at depths 5 and 7.
- **A slow site starts early,** at its slowdown times the usual index. The walk state has a byte per site for that, which
  replaced the list of slow sites. It halves the yields, but gains only where the token is the limit: 6% in the last column. The expected
  quarter was wrong, because the age is the limit in the other columns and a yield then costs nothing. With long periods the yield
  stays, since it needs no prediction.
- **A longer lead for sites without diffs** was tried first, at 0.8 instead of 0.6. It only aged their weights: 20.3 at depth 24.
- **The mean size of a diff decides who follows.** Diffs range from 100 to 208 kB, and the rule read the last one. Sites on 50 Mb/s
  got some diffs and fetched twice anyway. On real nodes their median time from ancestor to start fell from 1.6-1.9 s to 0.5 s.
- **A site without diffs kept unusable weights after an election,** and fetched others only as the holder. Several in a row
  gave one update in 1.3 to 2 s. In two simulated runs of 12 kills, the longest wait for a save fell from 2.7 and 1.6 s to 0.8 and 0.9 s.
- **A holder keeps its tree** when the route has shifted, and adds the fastest path to the site that starts.

| CPU ms in one process, with cold caches and 0 to 5 late sites | 600 sites | 2,000 sites |
|---|---|---|
| The next site of the route | 0.2 | 0.4 |
| The diff's tree, during the visit | 3 to 5 | 27 to 29 |
| The same at the turn: before, after | 2.2, 1.1 | 21.5, 8.8 |
| The tree of a commit | 1 | 11 |

So the tree was the likely cause at 2,000 sites, and the route was not. The path searches are cached until a link changes.

### On one machine the CPU is the limit

600 real nodes at depth 24 on an idle machine of 32 cores, old and new alternately. Rates are those from 45 s to the end at 75 or 80 s.

| | updates a second | host CPU | holder's time up to the sent diff |
|---|---|---|---|
| `3a9370f` | 12.9, 14.3, 13.9 | 88% to 90% | 41, 26, 31 ms |
| With leads, early starts, the kept tree and fewer commits to the far route | 13.3, 14.1, 13.9 | 90% | 30, 28, 29 ms |
| `9328208`, which also has the [preconditioner](preconditioning.md) | 8.0, 10.3, 10.1 | 92% to 94% | 63, 45, 51 ms |
| With the mean size of a diff | 10.5, 8.0, 10.8 | 93% to 94% | 35, 54, 28 ms |

The two runs at 8.0 waited for the host's CPUs. None of the changes gains measurably here, and results wait 0.4 to 1 s for the token.
That an earlier run leveled off at 13 a second, with one saturated machine, fits this limit.

- An update costs about 2 core-seconds of the host. The figure of 1.7 had left out the forked workers, which exit before they are counted.
- The preconditioner raised a visit's CPU time from 60 to 280 ms at the built-in model's rank of 64. In-place batched products
  brought that to 150 ms. Huge pages for torch's tensors cut a forked worker's CPU time by 11% to 22% in three pairs of runs; glibc's
  own setting gained nothing.
- The nodes' profile is flat. No function has more than 8%, and about 45 sites handle every update.
- Every site's privacy spending travels with the neighbors' statuses. It was in all four rows, and was not profiled by itself.

### Whole runs at a margin of 4

The last section has the table: 587% on five machines of 8 cores, and 566% with the faults on one of 32. The run with 1,032% had six machines
of 8 cores, no preconditioner, no spending table, a depth of 3 from step 0 and a mean age above the depth.

- **Five machines.** The token stays in a region, so its trainers and followers load one machine in bursts. The visits overran by
  105, 144, 283, 815 and 79 ms on the five. Such sites yield: 0.33 yields per update against 0.18, which took 210 s of the last 610.
- **A false lead.** The report gave an overhead p99 of 2.5 s, which read as 90 stalls. No gap between saves was that long after the first five minutes. The
  report had subtracted saves in step order, and a receiver on 20 Mb/s saves 2.5 s after its successors. It now uses their order in time.
- **Kills.** Two of 55 took more than 1.5 s on the overloaded machine. The 24 simulated kills after the fix took at most 0.9 s.

## What remains

- **Slow links.** A second, smaller fetch just before the visit would cut a 20 Mb/s site's 2 s to about 1.2 s, for 6% to 9% of the
  rate where the age is the limit. Acceptors would have to keep the first fetch's weights. Not built.
- **Sites start earlier than an overloaded token needs,** and each costs a copy of every diff. A rule on the results' waiting time
  could cut that, but must not mistake unequal machines for overload. Not built.

## The manual's figures for this pipeline

A sequential walk saves 1.5 updates a second. These are single runs of 600 nodes for 15 minutes from step 0, with
`--lookahead-depth auto`, the default settings and readers. Neither had a violation.

| | `consortium-private` | `consortium-private-faults` |
|---|---|---|
| Commit | `66e0278` | `746e729` |
| Machines for the sites | five of 8 cores | one of 32 cores, with about one taken by another job |
| **Share of the sequential ceiling** | **587%** | **566%** |
| Updates a second after the first five minutes | 10.3 | 10.9 |
| Host CPU | 69%, and 87% on the busiest | 87% |
| Bytes on all links per update | 23 MB | 22 MB |
| Versions published | 7 | 6 |
| Reads: answered, p99 | all, 2.1 s | 98.7%, 1.6 s |
| Stall after a fault | | 0.6 to 3.5 s |

**The shared CPUs limit both runs.** An update costs 2 to 3 core-seconds over all sites, and finished visits waited
0.8 s for the token. In the simulator, on the same links without a CPU limit, readers or versions, the walk saves 10 updates a second at depth 7, 17 at
depth 16 and 23 at depth 24, with `region_mixing=local`. No run has had a machine for each site.

After a kill at depth 20, the longest wait for a save was 0.64 s at the median and 1.66 s at the 99th percentile, over 55 kills on
one machine at 94% CPU that other jobs also used (`benchmarks.faults.failover --lookahead-depth 20 --kills-only`, at `c43f2b6`).
