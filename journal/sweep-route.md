# How the sweep orders a round

## Problem

The first design picked a random pending neighbor. That is fair, but has two costs. A handoff takes
the diff size over the slowest link, so a slow site between two fast ones pays twice. And a
neighbor-to-neighbor walk stays in one region for up to 100 visits, which can make the adapter
forget the other regions. The route also has to stay fixed 16 sites ahead for prefetching, and the
planner runs on every holder, so it must be greedy and take microseconds.

The limit on runs in a region has since become adaptive: see [region-mixing.md](region-mixing.md).

## Options

`python -m benchmarks.handoff.walk_routes --rounds 10`, one change at a time. Each cell is the mean handoff
in ms / links per update. Diffs are 450 kB (14 kB for tiny). The last three topologies are generated,
have degree about 4, and were not used for tuning. Every sweep variant visits every site 10 times.

| variant | consortium | tiny | uneven regions | hubs | 2,000 sites |
|---|---|---|---|---|---|
| **default** | 70.6 / 1.56 | 12.3 / 1.45 | 105.2 / 2.30 | 95.2 / 1.76 | 94.0 / 2.04 |
| blind to rates | 81.8 / 1.59 | 12.4 / 1.47 | 116.0 / 2.34 | 109.8 / 1.76 | 107.7 / 2.13 |
| no transfer discount | 68.0 / 1.61 | 12.4 / 1.47 | 103.4 / 2.16 | 93.4 / 1.82 | 94.5 / 1.96 |
| no pending-neighbor penalty | 68.7 / 1.67 | 12.4 / 1.52 | 102.3 / 2.32 | 93.7 / 1.85 | 92.5 / 2.12 |
| relay penalty 0.1, not 0.6 | 67.5 / 1.79 | 12.4 / 1.54 | 100.7 / 2.51 | 89.8 / 2.05 | 89.5 / 2.27 |
| relay penalty 2 | 76.6 / 1.49 | 12.4 / 1.43 | 110.1 / 2.21 | 106.1 / 1.66 | 102.4 / 1.95 |
| region limit 3, not 6 | 77.9 / 2.16 | 17.7 / 1.91 | 119.5 / 3.57 | 106.8 / 2.43 | 106.1 / 2.97 |
| region limit 12 | 66.9 / 1.33 | 9.9 / 1.27 | 97.2 / 1.68 | 90.2 / 1.48 | 87.9 / 1.59 |
| no region limit | 64.3 / 1.15 | 7.6 / 1.09 | 90.7 / 1.23 | 86.6 / 1.28 | 82.9 / 1.26 |
| `metropolis` | 61.4 / 0.84 | 7.3 / 0.83 | 87.4 / 0.88 | 72.9 / 0.74 | 80.0 / 0.84 |
| `simple` | 72.6 / 1.01 | 9.2 / 1.01 | 102.9 / 1.01 | 87.8 / 1.02 | 94.5 / 1.01 |

Both baselines left some site without any visit in every run, and gave another up to 72. Metropolis
is fast only because a sixth of its steps stay at the holder.

## What was learned

- **Knowing the rates gains 9 to 14%** of the handoff when the diff is large, and nothing when delay
  dominates. With 1 MB diffs and a region limit of 12 it was 166 against 136 ms, where perfect
  grouping would give about 100 ms plus delays. The best of 108 weight settings reached 119 ms at
  1.68 links per update: slow sites are a quarter of all sites, so they are rarely neighbors.
- **Wrong guess: the transfer discount.** Every route pays a slow site's own transfer once, so taking
  it out of the score looked like the key to grouping. A plain cheapest-next rule groups as well,
  because it leaves the slow sites for last. The discount only trades time against relays, slightly
  in favor of fewer relays on the two scenarios and not on the uneven topology.
- **Wrong guess: a region limit of 12.** On distilgpt2 with regional topics, the held-out loss (mean /
  worst decile of sites) was 0.710 / 1.044 at 12, 0.655 / 0.949 at 6 and 0.647 / 0.956 at 4, against
  0.671 / 0.965 for shuffled AdamW; see [the optimizer entry](optimizer.md). The tiny model stayed
  within the target at any limit and would have hidden this.
- **The aim of 1.3 links per update is missed**, because of that limit: a change of region takes
  about three links. Relays forward chunks as they arrive, so the cost is 6 ms per handoff on
  `consortium` and 5 ms on `consortium-tiny`.
- **The bound in links is loose.** A spanning-tree fallback could cap a round at a few N links, but
  only if the overlay routed by hop count, and it routes by time.
- **State size.** Sorting the data positions by "has trained in this round" turns them into two runs.
  zstd level 1 still needed 259 bytes for those as 8-byte integers, and 26 as byte planes, which cut
  the mean state at 600 sites from 378 to 168 bytes.

## Choice

A best-first search with a relay penalty of 0.6 mean link costs and at most 6 consecutive visits in
a region. Model quality decides the limit, and the penalty sits where less of it buys 3 ms for 0.23
more relays per update.

## A longer search

With the handoff's software cost falling, the route became the largest part of it. The table shows
what an order optimized over the whole round could gain: simulated annealing with 2-opt and swap
moves under the same region limit, from the greedy order. Times are mean ms per handoff.

| diff | greedy, 0.2.0 | annealed, 1 s | annealed, 9 s | greedy, retuned |
|---|---|---|---|---|
| 14 kB, `consortium-tiny` | 12.8 | 11.4 | 11.1 | 12.5 |
| 140 kB, `consortium` | 30.7 | 27.0 | 26.3 | 28.6 |
| 456 kB, `consortium` | 71.9 | 60.3 | 59.8 | 63.8 |

An annealed order must be computed in one place and then carried: in the manifest, where it would
never change between rounds, or in the token, at 750 bytes per record. A grid over the greedy
weights reached two thirds of the gain for large diffs without either. The relay penalty had priced a relay at
about 50 ms, when it costs about 1 ms, and the search ended before it found the next slow site.

The penalty is now 0.1, the search has 300 expansions, the discount is 0.5, and the pending-neighbor
penalty and the noise are 0.02. With 10 rounds, one change back at a time:

| variant | consortium, 150 kB | consortium, 450 kB | tiny |
|---|---|---|---|
| **default** | 29.0 / 1.74 | 62.0 / 1.81 | 12.1 / 1.59 |
| relay penalty 0.6 | 30.8 / 1.56 | 66.9 / 1.63 | 12.2 / 1.50 |
| 40 expansions | 29.5 / 1.73 | 63.5 / 1.79 | 12.4 / 1.59 |

The three topologies that were not used for tuning fell from 105, 95 and 94 ms to 96, 86 and 85 ms.
The cost is 0.25 more links per update, a longest wait of 2,165 links instead of 1,846, and 0.2 ms
of planning instead of 0.05 ms, which runs during the visit.
