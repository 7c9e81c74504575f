# Failure detection and recovery time

Goal: after the holder or the receiver fails, the next save follows within 3 s for a kill and 6 s
for a silent failure (p99, less one visit), and a fault-free run never regenerates. The runs up to
release 0.1.0 had 600 real nodes on the `consortium.json` links, on a host that was 87-100% busy.
The current figures are in [docs/endurance.md](../docs/endurance.md).

## Measuring

- The first save after a fault proves nothing, since its commit may have been in flight. The
  benchmark waits for the save of an update that was *proposed* after the fault.
- The first version fired faults on a fixed schedule, a kill every 3.5-4.5 s. Two of its four worst
  "stalls" (4.3 and 4.6 s) were artifacts: the new holder was 8 times slower, and the next fault hit
  it before its first save. Other faults hit a site that was already dead. Faults now follow
  recoveries.

| run | engine | kills: count, p50, p99, max | silent: count, p50, p99, max |
|---|---|---|---|
| fixed schedule | initial | 30, 0.99, 8.55, 9.01 | 16, 3.47, 4.22, 4.25 |
| fixed schedule | initial | 70, 0.84, 4.83, 5.38 | none |
| after each recovery | change 1 | stopped for good after 354 s | |
| after each recovery | changes 1-4 | 49, 0.81, 4.88, 5.95 | 39, 3.29, 7.71, 9.47 |
| after each recovery | changes 1-5 | 208, 0.82, 4.50, 8.41 | 122, 3.38, 5.64, 10.68 |

The median never was the problem, and no base timeout changed: the link detector's 2.25 s and the
watchdog's 4 s stand. Every engine tail had one origin. The receiver and the next sites of the route
also *relay* the diff, so their failure interrupts a transfer to other sites.

## Changes

The costs come from single traced incidents. The changes were not benchmarked one by one.

1. **A dead receiver was not suspected while its diff was due.** Acceptors waited out the diff's
   stall timeout, 1.55 s, for bytes that the dead site should have relayed. The watchdog now tests
   for a stopped process first. The discarded visit is then repeated bit for bit, so its diff has
   the old hash and was taken for the stalled one; a new announcement now replaces that entry.
2. **A livelock that stopped the walk for good.** A holder had half a diff, and fetched the weights
   once the diff stalled. The reply's first chunk restarted the stall timeouts of all diffs, the dead
   one included. The fetcher concluded that the weights were on their way and dropped its request,
   every 1.7 s, without end. Each round counted as progress, so the holder never resigned, and its
   repeats kept the watchdog quiet. Now only its own bytes revive a stalled diff.
   - The 9 s stall of the first run fits this bug, but had no trace. Wrong guesses about it: a stale
     link-state view, missing acceptors and a stuck decoder thread. Logging the holder's lineage and
     requests once a second settled it in one look.
   - The simulator had not found it. The reply must span a poll of the fetcher, and simulated diffs
     take milliseconds. The regression test passed on the old code at 20 Mb/s, and fails at 2 Mb/s.
3. **Acceptors waited for each other: 11.6 s.** The author died after its diff had reached only the
   receiver. The next holder asked one acceptor after another. Each had the *following* diff, took
   the weights to be on their way, and held the request for 1.8 s. A server now waits only if its
   diffs lead back to weights that it has. After a stalled push, a site asks the newest author and
   receiver first.
4. **A diff now stalls after 0.2 s, not 1.55 s, once any site has become unreachable** since its
   announcement. A wrong guess costs one redundant diff, and only during a fault.
5. **A fetch whose relay died waited 3.8 s.** It is now repeated as soon as a site on its expected
   path is unreachable. A holder that has had one failed request asks the author next.

## The tail while a version spreads

All six recoveries over target in the last run overlapped the spreading of a version.

**The cause is the shared CPU.** With a version every 30 s, the 0.1.0 engine meets the target in the
simulator, where sites share only links. It also meets it with real nodes on an otherwise idle host.
Given CPU time, a version reaches 95% of the sites in 2 s, and it cost the 600 nodes about 45
core-seconds. On a busy host, the slowest 180 decoding jobs of one run averaged 28 ms of CPU time and
335 ms of wall time. Disk stalls were a wrong guess: the kernel reported CPU pressure 60% of the time
during a spread, and I/O pressure 3-9%.

Logging each change of an acceptor's suspicion showed that the engine amplified those delays:

6. **Arriving weights withdrew the suspicion of a dead process.** Every chunk restarted the 0.25 s
   grace, which cancelled the pre-vote and restarted the rank delays. In one trace all acceptors knew
   of the death at 1.4 s, and the election began at 3.0 s. Now only the candidate waits, and only for
   a record that it has not accepted. Without that wait an update in transit is discarded.
7. **Hubs did the most work at the worst time.** The acceptors have the most links, get a version
   first and relay the control messages. Each uploaded to up to 12 neighbors at once, and callbacks
   on one waited 0.2-0.35 s. They now limit their uploads. A fixed limit would serialize a star, so
   it grows with the link count and exempts sites with fewer than three links. In the simulator the
   95% mark moves from 1.9 s to 2.4 s.
8. **A version is verified in one reused buffer** and goes straight to the disk, instead of being
   decoded into 8 MB of fresh pages and evicting the token's weights. Direct transfers use larger
   chunks. The cluster's total CPU time did not fall measurably: heartbeats, link-state floods and
   the wake-ups of pacing dominate it.
9. **A slow site redirects** a request to the faster site that is already receiving the same weights
   from it. In the regression test the author of a lost diff sent 10 replies, and now sends at most 3.
10. A pre-vote request is repeated after 0.08 s instead of 0.2 s, and only the candidate whose rank
    is due plans the route.

These were not benchmarked one by one. Single runs of 130 s with a version every 20 s, on a host that
was 75-86% busy, gave a worst kill of 4.56 s before, 5.69 s with all but change 7, and 1.67 s with a
first form of it. Each had only 18 kills, and the first two had extra logging.

Considered and not built: a random delay before a site fetches a version, which would slow every real
deployment to help a shared host; a low-priority verification thread, which can be descheduled while
it holds the interpreter lock; and longer pacing bursts for versions, which delay control messages.

## What remains

- The new engine was not measured at 93% host CPU, nor on separate machines. A saturated host can
  still push a recovery over the target.
- In the simulator the tail did not improve. The worst kill took 2.93 s: three candidates stood
  together after 2.5 s, behind an author at 20 Mb/s. That wait was not traced.
- A holder that makes apparent progress is trusted without limit. An absolute deadline would have
  masked the livelock, but it would also cut off legitimate transfers of large adapters.

## Memory in the soak

Node RSS rose in steps of 1.9 MB at about 44,000 and 78,000 handoffs. `tracemalloc` showed no growing
allocation site. The cause is `pathlib`, which interns every file name: the interpreter rebuilds its
table of interned strings when the free entries run out, and a loop of path joins shows that
allocation at 1,922,641 bytes. The store now joins blob paths as strings, and no longer calls
`sys.intern`. The repeated soak has no such steps.

Descriptors still rose, from a mean of 33.0 to 35.5 within 66,000 handoffs. Counting them by type
showed that only files grew, and these were the shared memory of released workers. `mmap` duplicates
its descriptor, and reference cycles kept the mapping until a full garbage collection, which is rare
in a long-running process. Closing a worker connection now breaks those cycles.

The first soak died in the sampler, at an idle worker that exited between two calls.

## The wait for a stopped author

With a quorum of four, each of the six slowest simulated recoveries from a kill had one cause. The
author died while pushing its diff, and the receiver waited 0.6 s for the rest before it resigned.
A needless resignation costs only one regeneration, so the wait is now 0.3 s. Kills, in seconds:

| setting | code | wait | kills | p50 | p90 | p99 | max |
|---|---|---|---|---|---|---|---|
| 600 simulated sites, 3 runs of 300 s | 0.2.0 | 0.6 | 143 | 0.58 | 1.07 | 1.51 | 1.70 |
| | `ed7ad19` | 0.6 | 146 | 0.49 | 1.04 | 1.31 | 1.63 |
| | `b5ba323` | 0.3 | 148 | 0.49 | 0.80 | 1.24 | 1.33 |
| the same, a version every 30 s, 4 runs of 100 s | `4596a42` | 0.6 | 56 | 0.50 | 0.98 | 1.50 | 1.72 |
| | `4596a42` | 0.3 | 55 | 0.52 | 1.02 | 1.17 | 1.31 |
| 120 real nodes, 61 to 64% host CPU, one run | `4596a42` | 0.6 | 69 | 0.57 | 0.85 | 1.37 | 1.53 |
| | `99fa768` | 0.3 | 69 | 0.52 | 0.86 | 1.07 | 1.10 |
| the same on a slower machine, 79% | `4596a42` | 0.3 | 69 | 0.55 | 1.00 | 1.64 | 2.28 |

Only the middle pair differs in nothing but the wait. For comparison, 600 real nodes of `8db12ef`
on 32 cores had a p99 of 1.77 s over 162 kills, and 1.91 s with a version every 20 s. An attempt to
run 600 real nodes on 8 cores overloaded the machine and gave no result.
