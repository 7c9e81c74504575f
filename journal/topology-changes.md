# The cost of a change of the topology

## Problem

On an overloaded machine, 600 nodes under churn had taken 17 cores for one update a second. Either each change was costly at every node, or the shortage fed itself.

On idle cores the same scenario took 18 cores for 7 updates a second, and did not collapse (`d8e0f607`, one profiled run). From 90 s on, the nodes' CPU time had these parts:

| Work | Share |
|---|---|
| Searching for the reachable sites, after each lost link | 3.9% |
| Replacing the view, with its four sets of sites | 2.1% |
| Searching all advertisements for congested links | 1.6% |
| Merging advertisements | 0.9% |

A fault is about 18 advertisements, since each neighbor reports the loss and the return. They were 669 of about 1,200 frames an update.
So a change is no large cost by itself, and the [order of turns](ready-sites-first.md) was the limit.

## Changes

Each reachable site has a depth, and a neighbor of a lower one. A lost link detaches only the sites that have no such neighbor left, and a search attaches them again.
The sets of a view are shared until a site joins or leaves one, the congested sites are kept in a set, and each advertisement is hashed once.

With the links of those 600 sites, the views after a fault and its end take 0.80 to 0.83 ms of CPU time instead of 3.92 to 3.98 ms in release 0.6.0 (three runs each, alternately, with warm caches).

A search between the two ends of a lost link was the first idea. With several links lost at once, as when a site fails, it needs a complete search after all.

## What remains

Advertisements still cross every link in both directions, and each frame costs about 0.5 ms. Longer batches would halve their number, and delay the news of a failed holder by as much at each hop.
Paths are searched again after each change, but only at sites that then send something. Neither was changed.
