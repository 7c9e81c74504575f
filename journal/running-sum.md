# A running sum at the acceptors

## Problem

On 600 real nodes an acceptor [spent 19.7 ms on an update](where-the-time-goes.md#the-acceptors), which is 1.5 cores at 75 updates a second. A cohort waited 194 ms for the sum of up to 80 diffs,
and also for a commit whenever the log needed a snapshot. A request for weights replayed the log from its snapshot, in 364 ms.

## Changes

| | Change | Gain by itself |
|---|---|---|
| 1 | While sites wait, the logged diffs are added to one array in batches of four. The result is built and verified when a cohort is due. The log's snapshot waits for its commit alone | Diffs left when a checkpoint is built, simulated on 24 sites at depth 12: 9.2 to about 4 |
| 2 | A diff's hash uses float32 where that is exact, and its norm does too | Hash 0.76 to 0.37 ms, norm 0.36 to 0.14. The hash gains only with deltas up to 8, which the first hundreds of updates of a deep walk exceed |
| 3 | A verified log is replayed from its newest weights in memory. After a mismatch the files are replayed, so that bad memory condemns no file | Not timed. Among 2,000 real nodes it served 46 loads, and 91 still began with a snapshot |
| 4 | Weights with int32 pages are rounded and decoded a chunk at a time | Rounding and decoding, below |

`benchmarks/handoff/acceptor_jobs.py`, 16 MB, alternating with 0.6.0 on a busy host. Each cell has the medians of three runs, in milliseconds.

| Job | Alone: 0.6.0 | Now | Elapsed beside an event loop that is 60% busy: 0.6.0 | Now |
|---|---|---|---|---|
| Check a diff | 2.4, 1.5, 2.7 | 1.4, 1.7, 1.5 | 7.4, 4.3, 8.2 | 4.7, 4.8, 4.4 |
| Sum and verify 2 diffs | 9.6, 5.8, 10.5 | 8.1, 8.3, 8.7 | 26, 27, 30 | 26, 26, 18 |
| 16 diffs | 37, 32, 36 | 30, 30, 23 | 98, 108, 118 | 95, 87, 94 |
| Round | 12, 19, 16 | 10, 9, 11 | 29, 43, 31 | 27, 25, 31 |
| Encode a checkpoint | 9, 16, 11 | 14, 10, 14 | 38, 44, 31 | 35, 40, 39 |
| Decode it | 15, 21, 21 | 15, 13, 16 | 52, 56, 48 | 39, 44, 47 |

**Changes 1 and 2 together on 120 real nodes,** at depth 28 on 32 cores, with `time_turnaround`. Both variants are `35749781` without the prefetch, and the old one has the earlier versions of the four files.
The runs alternated. The host became much slower after the second old run, so only the first and the last column are pairs.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Wait for the sum, ms: old, new | 105, 62 | 112, 186 | 236, 162 |
| An acceptor's compute jobs, ms an update | 9.0, 7.4 | 9.6, 12.4 | 17.2, 14.5 |
| Updates a second | 17.0, 17.8 | 16.7, 11.9 | 12.5, 14.0 |
| The host's wait for physical CPUs, s. The second figure covers a further run too | 5, 5 | 4, 548 | 90, 21 |

On 600 nodes at depth 100 (`2052525f`, one run, with other changes and without change 4), the wait for the sum was 153 ms on average and 88 at the median.

## What failed

- **Fewer NumPy calls.** The earlier entries blame the number of times that a job releases the interpreter lock. Decoding all segments of a diff together cut its large calls from about 50 to 12, and gained nothing: 1.8 and 1.9 ms beside the
  event loop, with three context switches either way. A waiting thread needs longer to wake than most calls take, so the switches follow the job's duration. The change was removed.
- **A benchmark with int16 weights.** It showed 4 ms for rounding and 8 for a sum, so I left both alone. Real acceptors took 25 and 47. The grid of private training is so fine that factor A needs int32, and weights with pages of both types took a slower path.
  The simulator's weights are int16 too.

## What stands in the way

**The aim was far below 13 ms an update, and it is missed: 16.0 ms** in that run of 600 nodes, at 44 updates a second and with the tracer.

| Part | ms an update | Limit, and how it is counted |
|---|---|---|
| Checking the diff | 3.5 | About 1: its arithmetic alone on an idle core |
| Adding it | 1.2 | 0.5, in the same way |
| Building, rounding and encoding checkpoints and snapshots | 1.9 | About 0.5: 10 ms for a sum, 10 for rounding and 10 for encoding, at that run's counts |
| Event loop | 7.1 | Not counted. The polls of the log and of the checkpoints are 0.85, spread over dozens of small functions |
| Disk thread and others | 2.3 | |

A job takes nearly twice its CPU time beside a busy event loop, and three times as long. So a process of its own would save about 3 ms, and perhaps 0.15 s of a turnaround (calculated). It was not built, because the acceptors no longer set the rate:
holders without a result took 2% of the token's time in that run, and results waited 0.9 s for it. The event loop alone needs 0.53 cores at 75 updates a second.

Also not built: keeping each decoded diff from its check until its record. That saves 0.4 to 0.9 ms, and takes four times the memory of the pool.

**With 2,000 sites** at depth 384 (the same commit, one run of 200 s, 83 sites a machine), the walk made 35 updates a second without a collapse. Results waited 5 s for the token at the median, so the token set the rate there too.
The wait for a sum still had a p90 of 1.4 s, and there were about 470 fetch timeouts. In several of the longest waits, of 3 to 9 s, the acceptor finished no long job. Its log probably lacked a diff, whose way to a quorum had a p99 of 5.8 s. That cause is inferred.
Such an acceptor keeps the requests until the sites time out.

## The 84 MB adapter at depth 16

The guess was that its checkpoints of 9 MB were too slow. They are not: a visit started 0.7 s after its ancestor's record, and its result then waited 5.5 s for the token. Simulated without a CPU limit:

| | Sites computing | |
|---|---|---|
| 600 sites, `d8e0f607`, two windows of 300 s | 10.6, 10.3 | The first round, which takes 600 s. The token waited 4 s at each site of half the speed |
| 150 sites, `dd2f1d76`, four windows of 150 s | 14.5, 15.9, 16.0, 15.5 | From the second round on, the slow sites are known and start earlier |
| 600 sites, `35749781`, three windows of 130 s | 15.3, 14.9, 14.0 | The first round. The token now goes to a site whose visit has ended |

The limit is 17. So the order of the turns was the cause, and none of the changes above is needed for that gain. It was not measured on real nodes for this entry.
