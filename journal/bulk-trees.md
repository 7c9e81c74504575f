# The trees of staged diffs and checkpoints

## Problem

A staged diff crossed 17 links on 600 real nodes, for eight recipients. That was 3.3 MB of an update, and half of it once checkpoints were rounded.

All figures are modeled on the static links of `consortium-private.json`, without queues, unless stated.

## The order of joining

Each destination joined the tree at its nearest site, in the order of the sites' indexes. 480 authors, over 12 rotations:

| | Links | Time until four acceptors have it |
|---|---|---|
| Before | 16.4 | 96 ms |
| Four times the cost for each link | 15.8 | 103 ms |
| The destinations nearest to the author first | 15.7 | 96 ms |
| Both | 15.1 | 102 ms |
| The farthest first, at the higher cost | 16.4 | 122 ms |
| **Always the one nearest to the tree** | 14.4 | 108 ms |

The last is one search that continues from each new branch, so it also takes less than half of the CPU time. An [earlier estimate](cohort-checkpoints.md#what-did-not-work) of ten times
as much assumed a new search for each site.

Checkpoints now use the same function. Links for each site, and the mean arrival of 1.5 MB:

| Run in a region, cohort | Before | Transfer time weighted by 3 | **By 6** |
|---|---|---|---|
| 1.1, 4 | 2.29, 217 ms | 2.19, 228 ms | 2.27, 217 ms |
| 3, 16 | 1.68, 239 ms | 1.44, 337 ms | 1.57, 250 ms |
| 6, 32 | 1.38, 252 ms | 1.26, 276 ms | 1.30, 253 ms |
| 20, 64 | 1.28, 252 ms | 1.10, 349 ms | 1.14, 298 ms |

A lower weight saves links by using slow ones, and time is rate at a given depth.

## The committee drifted apart

The first committee needed 12 links, and 16 after four rotations: each new acceptor was drawn from the three nearest candidates. Over 24 rotations, with the new tree:

| The learner is | Links | Distinct acceptors | Links on 300 sites with fewer fast links |
|---|---|---|---|
| One of the three nearest | 14.5 | 23 | 18.5 |
| **The nearest** | 12.7 | 18 | 16.8 |
| The one with the least sum of distances | 12.6 | 16 | 17.1 |

The spread over regions is unchanged, and depth 0 still draws among three. The floor is about 10: seven links among eight sites, and 2.5 from the author.
The receiver's copy adds 1.6.

## What did not help

- **The acceptor of a site's own region** as the source of its checkpoint: at most 9% fewer links, for up to six times the encodings.
  That of the cohort's middle site saves up to 7%.
- **Adding sites that are nearly due to another cohort's checkpoint.** It took the first sites from the next cohort, which then had no common base.
