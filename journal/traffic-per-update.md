# Bytes and CPU time per update under lookahead

## Problem

At depth 16, `consortium-private.json` moved 21 to 23 MB and used 1.9 to 2.0 core-seconds per update, and
saved 8 updates a second. The targets were 8 MB and about 1 core-second at 20 updates a second.

Every frame was counted by its message type at the router, and every process was sampled 125 times per
CPU second. The 32-core machine also ran other jobs in all local runs, at 73% to 95% host CPU, which
inflates CPU times. One run per column, without a version in the measured time.

| per update | before | shared tree, large chunks, no diffs to slow sites | all changes |
|---|---|---|---|
| updates a second | 8.2 | 11.6 | 12.2 |
| diffs: MB, frames | 14.3, 762 | 7.9, 154 | 8.1, 162 |
| fetched weights: MB, frames | 7.8, 165 | 8.8, 142 | 8.3, 133 |
| proposals, MB | 0.25 | 0.56 | 0.68 |
| ledger rows, MB | 0.37 | 0.40 | 0.40 |
| neighbors' status, MB | 0.21 | 0.15 | 0.16 |
| commits, MB | 0.13 | 0.09 | 0.12 |
| reads, votes, leases, MB | 0.06 | 0.04 | 0.05 |
| **all, MB** | **23.2** | **18.0** | **17.9** |
| nodes, ms | 1,392 | 1,095 | 1,022 |
| of which applying diffs | 197 | 214 | about 145 |
| proxies, ms | 310 | 141 | 180 |
| trainers, ms | 209 | 81 | 212 |
| inference, ms | 105 | 59 | 72 |

The second and third column also have the token as a header ([token-pipeline.md](token-pipeline.md)), which
lengthens the chain in a proposal and adds a hash to every application of a diff. Both had proxy slices of
5 ms, which were then withdrawn. About four cores are the idle cost of 600 nodes and their proxies, whatever
the rate. Three quarters of a trainer's time is a speed measurement that each site makes once.
A version adds 600 times 2.7 MB per 120 s, which is 0.9 MB per update at 15 updates a second.

## Why 8 MB is out of reach

Each update has one site that must get exact weights. They differ from its newest version by about 5 bits
per weight, or 2.4 MB, and that hardly falls with a newer version: the size grows with the logarithm of the
number of updates between them. The site then needs the 16 or more diffs up to its turn, to save, and so do
seven acceptors in six regions, 20 links apart.

| at depth 16 | if every recipient were a neighbor of a source | on the scenario's links |
|---|---|---|
| prefetch | 2.4 MB | 2.6 links, 6.2 MB |
| diffs to about 22 followers | 3.2 MB | 1.2 to 1.7 links each, 3.8 to 5.4 MB |
| diffs to acceptors | 1.0 MB | 2.9 MB |
| versions, ledger, control | 2.2 MB | 2.2 MB |
| all | 8.8 MB | 15 to 17 MB |

Less needs a prefetch that is not exact, or a receiver that saves without the weights. Both change a promise.

## Each change

| change | gain by itself | measured by |
|---|---|---|
| Recipients join the tree at a nearby site, with a price per link | 80 to 61 links when regions alternate, 68 to 46 in runs of six, 27 to 20 without lookahead. Mean arrival 15 to 20 ms later; planning 1 to 3 ms | a model of 130 routes on the scenario's links |
| Chunks of 60 kB unless a holder waits for them | 8.6 to 3 frames per link | frame counts |
| A site that cannot keep up gets proposals only, and fetches twice | 13% fewer diffs and 13% more fetches. Without it such a site never got usable weights | the runs above |
| Commits reach the far route in one slot of four | 121 to 85 frames | frame counts |
| A price per link on the path of a fetch | 2.9 to 2.6 links, with the same bottleneck | the model |
| A training site sums its diffs and applies them at once | 16 diffs in 27 instead of 37 ms with int16 weights, and in 28 instead of 53 ms with int32 | alone on one core |
| The linear hash reads pages without joining them; int32 pages are narrowed in one pass | 16 diffs one by one: 53 to 37 ms, and 72 to 53 ms with int32 | alone on one core |
| Priorities by who waits, no relay delayed by its own delivery, a longer lead | visits that start within 80 ms of their prefetch: 29% to 10%. Median time from a proposal to the visit on it: 239 to 195 ms | five machines, one run each |
| Chunks of 2 instead of 5 ms on the relayed path to a waiting holder | about 3 ms per handoff without lookahead | computed only |
| The fastest path to the site that starts with a diff | about 15 ms | the model only |
| `malloc_trim` once per idle period | 22 to 8-16 ms per update | profile |
| A site whose visit is near defers a staged version | not isolated | |
| Staggered downloads of a version, under lookahead | the slowest 10 s of a spread saved 7.9 instead of 4.5 to 5.1 updates a second; publication takes 24 instead of 14 to 16 s | five machines, a window of 15 s |

`TOKEN_PRIORITY + distance` had put 98% of prefetched bytes and 20% of diffs at or below the priority of
versions. Followers now stay above the ledger.

## Tried or modeled without a gain

- **A prefetch from the nearest follower** saves 14% of its links when regions alternate and 5% otherwise.
  Consecutive sites of the route are two to three links apart, and the one that is adjacent is still fetching.
- **One merged diff instead of following.** Sixteen updates merge into 1.27 MB instead of 2.3 MB, but from an
  acceptor that crosses 2.6 links instead of about 1.5. It would also load the sites that commit.
- **A shorter lead** (0.4 instead of 0.8 of the sequential one) saved no measurable bytes, and 29% of the
  visits then started within 80 ms of their prefetch, which takes 0.6 s at the median.
- **The batch was expected to halve the cost of applying diffs.** It cut a third in the local runs, together
  with the faster hash, and nothing in a run on five machines before that. Its result is hashed nearly
  whole, since 16 diffs touch 91% of the pages, and the acceptors still apply each diff.
- **Proxy slices of 5 ms** cut the proxies' time, but a slow link beside fast ones then took 23% longer than
  its fair share instead of 11%, and a short message waited 5 ms instead of 0.5. Delivering three 2 ms slices
  together was as fair, but delays each relay of a handoff by up to 4 ms. The proxy is as it was.

## Reads

A read is 80 ms of inference, and the busiest site gets 30% of them. Their p99 follows the machine's spare
CPU: 0.3 to 0.9 s without a version, and 3.8 to 4.7 s on five 8-core machines at 75% while a version spread
every 30 s. A spread costs about 150 core-seconds, and its twelve evaluations 30 more.
With downloads staggered over 22 s and a version every 120 s, the same machines answered every read with a
p99 of 461 ms, at 8 to 11 updates a second and 49% host CPU.

## 2,000 sites

They kept 71% of the rate of 600 sites on the same twelve machines, against a target of 80%
([scale.md](../docs/scale.md)). From the logs of the first 120 s, in ms:

| mean | 600 sites | 2,000 sites |
|---|---|---|
| from a holder's result or token to its sent diff | 14 | 51 |
| from an update's proposal to the visit that starts on it, at 100 Mb/s or more | 143 | 340 |
| a slot with an update, with a yield | 58, 74 | 74, 121 |

The run was not profiled. [A later measurement](token-pipeline.md#the-second-pass) in one process found 21 ms in the shared tree,
which a holder planned again whenever a yield had moved the site that starts next.
