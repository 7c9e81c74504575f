# How often the sweep leaves a group of sites

## Problem

The sweep of 0.3.0 stayed in a region for six visits, which halves the time on the links. When regions
have their own topics, each run pulls the adapter toward one of them. On the benchmark of
[learning.md](../docs/learning.md#600-sites), a labelling task had 22% (distilgpt2) and 46% (pythia-14m)
after 140 visits, against 64% and 71% in a shuffled order, and needed 2.3 to 2.6 times the visits.
Changing region at every visit takes 56 ms a handoff instead of 29, and 37 instead of 12 ms where a
visit has 40 ms. So the route has to find out whether it is worth paying, from public data alone.

Unless stated, figures are for `consortium-private.json`'s links, the `ontologies` corpus and 0.3.0's
private step, as means of three or four seeds. Link times are from `benchmarks.handoff.walk_routes`.

## Fixed and growing run lengths

Accuracy in percent after 140, 420 and 1,000 visits, with topics by region. `f` is the schedule's factor on
the rate, which is 1 at first, 0.4 at visit 420 and 0.27 at visit 1,000.

| run length | pythia-14m | distilgpt2 | links, ms |
|---|---|---|---|
| shuffled order | 74, 87.0, 90.3 | 66, 88.6, 92.2 | 66 |
| 6 | 53, 82.3, 88.1 | 21, 79.0, 84.2 | 29 |
| 3 | 69, 87.4, 89.2 | | 34 |
| 2 | 69, 87.9, 90.2 | 46, 87.9, 91.9 | 40 |
| 1.5 | 76, 88.1, 90.8 | | |
| 1 | 79, 87.9, 90.2 | 65, 89.0, 92.9 | 56 |
| 0.5 / f | 77, 87.2, 90.1 | 75, 89.9, 91.7 | |
| 0.75 / f | 74, 87.4, 90.0 | | |

Regions that take turns are better balanced than a random order, so short runs match or beat it. The harm of a
run is its length times the rate: runs of 2 hurt only in the first 300 visits. The limit is therefore
0.7 / f, between 1.1 and 6. It costs 39 ms over the first 1,470 visits, and nothing after 5,800.

Crossing more cheaply failed. At lengths 1 and 2, 1,000 expansions, a transfer discount of 0 or 1,
a relay penalty of 0.03 and a pending-neighbor penalty of 0 or 0.1 each moved the handoff by 0.4 ms at
most: every site has to be reached from a border once, whatever the order.

## What to measure

- **A sketch of each update in the token** was rejected by calculation. The inner product of two sketches
  of k numbers has the error d / sqrt(k) for d weights, against a regional signal of at most about
  6,000 for dense updates and 400 at a sparsity of 16. With k = 64 that is 12,000 for the smallest
  adapter and 300,000 for an 8B model's. Whole updates have sqrt(d), which is 300 to 400.
- **The holder's update against the previous one** needs nothing new on the wire, because the
  previous diff arrives with the token. It is decoded during the visit (0.04 to 0.7 ms), and the product over at most
  1,024 common blocks takes 0.15 to 0.3 ms for private updates and 0.8 ms for large dense ones.

Its size says little. The mean cosine within and across regions, at runs of 2, and how often a pair
within a region beats the adjacent pair across a border:

| case | visits 0 to 50 | 150 to 400 | 400 to 1,000 |
|---|---|---|---|
| pythia-14m, labels | 0.13, -0.06: 100% | 0.028, -0.008: 94% | 0.016, -0.004: 88% |
| distilgpt2, labels | 0.02, -0.03: 94% | 0.003, -0.002: 74% | 0.001, -0.001: 68% |
| pythia-14m, text | 0.006, -0.008: 91% | 0.006, -0.004: 88% | 0.007, -0.004: 90% |
| distilgpt2, text | -0.001, -0.004: 67% | -0.001, -0.002: 62% | 0.000, -0.002: 67% |
| pythia-14m, topics by kind or no skew | 44% to 67% | 39% to 55% | |

The cosine spans two orders of magnitude and drifts, and it is negative after an overshoot. The share of
wins has a known value without skew, so the walk keeps a sign test: two counts for each group.

## Wrong guesses

- **Only regions matter.** The cheapest route also keeps slow sites together, up to 53 in a row. With
  topics that follow the uplink, as for small rural hospitals, 0.3.0 needed 2.25 times the visits of a
  shuffled order for labels, and 1.46 times for text. Classes of uplinks are now groups too: each stays within
  half a run of an even pace, with runs of 12 unless its test says otherwise. That gave 1.00 and 0.92. It costs 1.5 ms
  without any skew; runs of 8 cost 2 to 4 ms, and runs of 20 saved at most 2 ms. Each test compares only
  pairs that are alike in the other respect. Sites whose links are slow without a declared uplink are not covered.
- **No proof means no skew.** For distilgpt2 on text, one seed of three never passed the test, and kept the
  1.3 times the visits of 0.3.0. An 8B model's sparse updates will show less still. A needless
  crossing costs far less than a missed skew, unless visits are very short. So the longest run now falls with
  the ratio of a link's time to the time between updates, to about 3 for visits of 5 s, and to 2
  while the pooled share is above 55% and visits take 500 ms.
- **Runs of 2 whenever the share is above 55%.** Without skew, 3 of 24 seeds then spent hundreds of visits
  at short runs, which would cost a scenario with 40 ms visits three points. Hence the link's price in that rule.
- **Runs of 2 at the start, whatever a visit takes.** With 40 ms visits, the links' time over the first 600
  visits was 13.4 to 14.1 ms, against 12.1 ms for `local`. The first runs now grow until a link's delay is 3.5%
  of a run, which gives 12.5 to 12.9 ms. The link's whole cost could not be the price here: with dense diffs and
  500 ms visits it is 18% of a visit, nearly as with 40 ms (21%), though a crossing adds little transfer time.
  From 100 ms a visit, the route on these links is the same as before. Below that, a skew is found later.
- **Shortening from a share of 50% up.** Once one region differed, noise shortened the other regions' runs
  to 1.6 and 2.1 in two seeds of ten. From 56% up, none of eight had less than 3.1.

## Estimates for each site were not built

With topics by kind of hospital, the sweep is already as good as a shuffled order. An oracle in which the
kinds take turns from the first visit needs 0.76 times the visits (pythia-14m, labels). But the walk
sees a site's update only after its first turn, and the same oracle from the second round on gained nothing:
89.8% against 90.2% after 1,000 visits. A sketch for each site would add kilobytes to every handoff for that.

## Choice

`adaptive` is the default: it is as good as a shuffled order under every skew tried, and costs 0.4 to
4 ms where sites are alike. `alternate` learns slightly faster in the first 150 visits, and pays 25 ms
a handoff for good. The route by itself, with the same private step in each row:

| case, figure | `local` | `adaptive` | `alternate` | shuffled |
|---|---|---|---|---|
| pythia-14m labels, 140 and 420 visits | 53, 78.7 | 76, 86.9 | 77, 87.8 | 73, 86.5 |
| distilgpt2 text, 140 and 420 visits | 3.537, 3.376 | 3.504, 3.353 | 3.486, 3.351 | 3.507, 3.363 |
| 10 regions around hubs, labels | 45, 73.8 | 68, 84.4 | | 68, 85.5 |
| regions of 240 to 20 sites, labels | 49, 68.6 | 60, 76.0 | | 59, 71.3 |
| rank 64, a seventh of the blocks | 44, 74.7 | 74, 86.1 | | 68, 86.6 |
| rank 256, a seventh in whole pages | | 62, 85.0 | | 65, 84.6 |

The two rows on other topologies predate the classes of uplinks. In the uneven one, the 20 sites of the
smallest region ended worse than the base in some seed under every order: their topic has 3% of the visits, and the
order cannot change that. On `kernel`'s labels, which were not used for tuning, the route had 29% after
1,000 visits, against 22% for 0.3.0 and 33% for a shuffled order.

## What the route does not buy

The aim was 0.4 of the time to 0.3.0's quality after five rounds, for labels with regional skew. With the
new private step it was 0.50 and 0.55, before [preconditioning](preconditioning.md). Long runs cost visits early, but by the fifth round the
rate has decayed and 0.3.0 is within one point of a shuffled order, so the route adds little at that level. The
rest is the step's gain, less its 1.7 times the tokens. By the labels' loss, which does not flatten, the times are
0.37 and 0.53.

On `kernel`'s labels the new step reaches a higher accuracy than 0.3.0 with a higher loss, 2.07 against 1.80,
where the base has 2.04. A likely cause is that clipping gives a confident error no more weight than
any other, so faster training grows more confident. That was [later confirmed and mended](preconditioning.md#overconfidence).
