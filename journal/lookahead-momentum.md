# Momentum and a control loop for lookahead

## Problem

[The first automatic depth](automatic-depth.md) needed about 270 turnarounds for the quality of 3,000 sequential visits. The goal was 120
turnarounds and 4,500 visits, on text and labels, for all sites and for the worst tenth, with no divergence when nobody watches. A diff had to keep
its size, a site could download only one checkpoint for a visit, and no rule could pool updates.

Flat directions of the adapter advance by the sum of the concurrent visits' rates in each turnaround. 3,000 sequential visits sum to 833 learning
rates, so 110 turnarounds need about 8 each. Steep directions oscillate above a sum of about 5.

## The rule

- A visit takes half the scheduled rate, and the concurrent rates sum to 5. That is 2.5 times the earlier depth. The sum starts at 3.
- It adds 0.55 of the token's mean change per update since the site's own previous checkpoint, on its own blocks, times the sparsity.
  That average spans a lap, so steep directions hardly see it. In a linear model with four cohorts, the stability limit is 1.8 without it, and 1.75 or more
  with any lap of at least two turnarounds and a momentum of up to 0.8.
- The preconditioner's threshold falls to 0.07 instead of 0.2.
- If a lap is so short that all sites are within the sum at the full rate, they take it without momentum. Over a short lap,
  a sparse momentum term would be mostly noise. The term is also limited to half of the site's own step.

**Where the previous checkpoint lives.** In the worker's memory it was lost whenever a forked worker was released, so a large benchmark had no momentum and no control loop. The whole
checkpoint in a file would be 42 MB a visit for the large adapter. So the next visit's blocks are drawn one visit early, and only their values are stored. The first version of that file
identified the model but not the consortium. A site that took its budget files to a new consortium then repeated the displacement from the old one's weights, with a correlation of -0.19 on real nodes.

## Method

`python -m benchmarks.learning.cohorts` describes the harness. `benchmarks/learning/cohorts/results.jsonl` has every run under its command-line arm, and
`python -m benchmarks.learning.cohorts.report` prints the tables' figures from it. [The trials](lookahead-momentum-trials.jsonl) are runs with options that were removed
afterwards. Those are in the commit "Add a benchmark of learning in sliding cohorts"; a `tag` names other constants of the shipped rule.

Learning is **measured**, and the order of visits and all times are **modeled**. Four cohorts are in progress. 12% of the sites are 2 to 8 times as slow and commit
that much later. Skew is by region, and the regions take turns. A figure is one seed unless stated. One run's text loss is uncertain by about 0.01, which is 10% of the visits,
and its label loss by 0.02.

**A wrong result, caught late.** With 4 rows a visit, the first rules seemed to pass after 3,400 visits. A sequential visit's sampling noise inflates its norm and is
clamped, which lowers its rate, while a cohort shares its rows. 16 rows improved pythia-14m's sequential loss by 0.076 and the cohorts' by 0.043. The results below use 16 rows
for pythia-14m. distilgpt2 has six times the weights, and so far less of that bias, and uses 4. A real visit has hundreds of rows, so some bias in favor of the rule remains.

## Result

[The manual](../docs/learning.md#with-lookahead) has the table. With three seeds, the mean loss on text reaches the goal after 4,080, 4,160 and 4,460 visits under skew by region, speed and size, or a modeled 39.9, 40.3 and 41.8 minutes. That is within 120 turnarounds, and at or just over the 40 minutes.
The worst tenth misses it by 0.009 to 0.015 there, and by 0.04 with SmolLM2. pythia-14m's labels miss it in all four cases. The margin is about that of the noise wherever it is met.

- **Two corrections.** The first results had the regions in a strict cycle and exact checkpoints. The later ones (`run_share=0.42`) have the product's tours, and most have its rounding. The mean on text did not change.
  The worst tenth was first reported as met after 4,160 visits, but the three seeds' stored curves end in a tie, at 4.192.
- **SmolLM2-135M** has 2 rows a visit and its sequential baseline 8, which counts against `auto`. The baseline was stopped at 2,730 visits; its trend gives about 2.68 at 3,000, which `auto` did not reach.
  Its first 400 visits were worse with a rate of 0.6, which counted against that rule, so it is no fully independent check. On labels it ran only to 1,960 visits.
- **Real nodes.** 18 nodes made by the production commands trained pythia-14m on full batches of 256, with one topic at each site (`benchmarks.learning.default_consortium`, b6614c0b). Their published versions had a loss of
  3.969, 3.878, 3.830 and 3.800 after 89, 162, 246 and 328 visits. The shipped sequential visits, in one process on the same notes, had 3.949, 3.876, 3.831 and 3.824 after 72, 144, 252 and 288. That is one run each,
  and a tenth of the goal's length. The nodes shared three cores with other work: visits took 19 s on average, seven failed, and 10.6 of the 18 sites computed at once.
- **The assumed turnaround of 21.5 s was optimistic, and the times now use 22.4 s.** 180 real nodes on 16 cores ran `parallax bench --lookahead-depth 49` for 190 s, on the scenario of
  `benchmarks.handoff.create_scenario --sites 180 --sites-per-region 30 --adapter-mb 16 --train-ms 20000 --requests-per-s 3 --private` (d79f1dc8, one run). Measured from every 25th update, 50 further updates took 21.5 to 23.4 s
  after update 150, with a mean of 22.4 s. Before that they took 22 to 36 s, with a mean of 28 s, probably because slow sites are not yet known. The first round of 600 sites is about 36 turnarounds, so that would add about 3 minutes.
  The simulated engine with 600 sites and 20 s visits saved 51 updates in its first 200 s, where this model has about 60 at 21.5 s. It was too slow to run further.
- **Small consortia** lose a little at first. The text loss after 400 and 800 visits was 3.689 and 3.602 with 6 sites, against 3.679 and 3.585 sequentially. With 24 sites it was 3.740 and 3.601 against
  3.678 and 3.589, and at a sparsity of 16 it was 3.955 and 3.829 against 3.931 and 3.854. Those 800 visits took 130 turnarounds with 6 sites, and 47 with 24.
- **A long run** of 52,000 visits on text, with 1 row, reached a depth of 255 in 402 turnarounds and a loss of 3.29. It had the full depth at every score.
- **Not run:** further seeds for labels under skew by speed and for the other models, and the long run, the small consortia and distilgpt2 with the product's tours and rounding.

## Rules that lost

pythia-14m after about 4,300 visits and 105 to 113 turnarounds. The rate is a share of the schedule's, and the sum is in learning rates.

| 4 rows a visit | Text | Labels | distilgpt2 text |
|---|---|---|---|
| Sequential, after 3,000 | 3.513 | 0.215 | 2.963 |
| The earlier rule, after 3,000 visits and about 280 turnarounds | 3.537 | 0.234 | |
| Full rate, sum 10 | 3.586 | 0.251 | diverged |
| Rate 0.5, sum 5, no momentum | 3.525 | 0.235 | |
| Rate 0.7, sum 7, threshold 0.05, no momentum | 3.507 | 0.240 | |
| Full rate, sum 10, starting weights halfway to a running mean | 3.615 | 0.314 | |
| Rate 0.5, sum 5, momentum 0.5 over a lap | 3.497 | 0.236 | 2.962 |
| Rate 0.4, sum 4, momentum 0.5 over a lap | 3.491 | 0.215 | 2.947 |
| Rate 0.3, sum 3, momentum 0.65 over a lap | 3.493 | 0.207 | 2.967 |
| Rate 0.5, sum 5, momentum 0.5 over one turnaround, extrapolated | 3.476 | 0.236 | diverged |
| Rate 0.3, sum 3, momentum 0.7 over two turnarounds, extrapolated | 3.467 | 0.205 | |
| Rate 0.4, sum 4, momentum 0.62, extrapolated along the lap | 3.484 | | |
| Rate 0.4, sum 4, momentum 0.8 through the preconditioner | 3.486 | | |
| Rate 0.4, sum 4, momentum 0.62, the first lap's divided by the steps so far | 4.18 at 3,600 | 0.42 at 2,000 | diverged |

| 16 rows a visit; distilgpt2 has 4 | Text | Labels | distilgpt2 text |
|---|---|---|---|
| Sequential, after 3,000 (pythia-14m: three seeds) | 3.439 | 0.182 | 2.969 |
| Rate 0.4, sum 4, momentum 0.6, threshold 0.2 | 3.444 | 0.195 | 2.937 |
| **The shipped rule** (pythia-14m's text: three seeds) | 3.433 | 0.214 | 2.940 |
| Rate 0.6, sum 6, momentum 0.47, threshold 0.04 (two seeds) | 3.444 | 0.208 | |
| Rate 0.67, sum 6.7, momentum 0.4, threshold 0.02 | | | 2.923 |
| Rate 0.33, sum 3.5, momentum 0.7 over two turnarounds | 3.429 | | |
| Rate 0.7, sum 7, momentum 0.4, threshold 0.03, a grid half as wide | 3.406 at 3,600 | | |

- **A horizon of two turnarounds** is ahead early and about level at the end. It needs a second vector in each checkpoint, and a horizon of one with extrapolation diverged.
- **Momentum from the initial weights** amplifies the first steps and their noise by a power of the step count. So a first visit has none. A consortium of thousands
  therefore has half the rate and no momentum for its whole first lap, which was not measured.
- **Rounding is 39% of a step's damage** at a threshold of 0.05, so a finer grid gains more than any momentum did, for one more bit a weight. Rounding again after subtracting
  the steep part of the error made that damage up to three times as large, and at best 12% smaller.
- **Labels prefer less noise, and text more rate.** No rule met pythia-14m's label loss. The rate of 0.4 came closest, and missed on text.

## A second attempt at labels

A forward pass selects the rows with errors (`screen=1`), which nearly halves a run's time. The 576 test labels are too few, so these trials also report the loss on each visit's rows before it trains on them, and some hold out
2,100 further rows. pythia-14m, 16 rows, one seed each:

| | Training loss near visit 1,800 | Test loss near 4,300 | On the 2,100 rows |
|---|---|---|---|
| Sequential, at 3,000 visits for the last two | 0.19 to 0.20 | 0.168, 0.182 | 0.167 |
| The rule, in three runs | 0.22 to 0.25 | 0.181 to 0.214 | 0.182, 0.185 |
| No momentum | 0.257 | stopped | |
| Momentum 0.68 | 0.227 | stopped | |
| Rate 0.3, sum 3 | 0.30 at 1,400, against 0.25 | stopped | |
| A sum that starts at 1, and takes 1,200 visits to reach 5 | 0.28 at 1,400 | stopped | |
| Threshold 0.2 or 0.3 | 0.251, 0.225 | 0.180 | 0.178 |
| A grid half as wide, in two runs | 0.231, 0.237 | 0.189, 0.178 | 0.180 |

None closes the gap, so the rule is unchanged. **"Labels prefer less noise" was at most half right:** for the first 2,000 visits every lower rate is behind, in proportion to the sum of the rates. The walk oscillates
for its first 800 visits, but preventing that gained nothing. The finer grid costs 45% more bytes in each diff. Skew by size is worst, with or without rounded checkpoints: three seeds end at 0.221 against 0.186. Its cause on labels is unknown.

## Skew by size, and the worst tenth

Rounding was the largest known loss, so the question was whether its damage can be removed without more bits. `cohorts/error_feedback.py` moves each weight's rounding error out of the preconditioner's steep directions, as
GPTQ does: along the width with the gains of a Riccati recursion, and along the rank with a Cholesky factor. Measured on three steps of pythia-14m after 300 visits, as the divergence of its predictions that the error alone causes:

| Rounding | Millinats a token | Bits a weight |
|---|---|---|
| Nearest, as shipped | 0.27, 0.24, 0.22 | 2.08 |
| Feedback along the width | 0.22, 0.19, 0.15 | 2.09 |
| Feedback along the rank | 0.22, 0.20, 0.20 | 2.09 |
| Both | 0.18, 0.16, 0.12 | 2.10 |
| Nearest, on a grid half as wide | 0.04, 0.05, 0.04 | 3.04 |

Segments of 128 weights were no better than those of 32. On distilgpt2 the noise of bfloat16 hid all differences. Whole runs on text with skew by size, 16 rows and three seeds:

| | Measured visits, modeled turnarounds and minutes to the goal | Loss after 4,100 to 4,500 visits | Worst tenth |
|---|---|---|---|
| The goal | 4,500, 120, 40 | 3.448 | 4.179 |
| **The shipped rule** | 4,460, 112, 42 | 3.449 | 4.194 |
| `error_feedback=1` | 4,140, 108, 40 | 3.441 | 4.187 |
| `grid_ratio=0.5` | 3,430, 97, 36 | 3.430 | 4.176 |

- **Error feedback stays in the benchmark.** It removes about 40% of the damage and gains 0.008, which is within the noise, and the first seed gained nothing. It takes 256 sequential passes over slices of the update, or 12 ms for 98,000 weights.
- **The finer grid meets the goal,** the worst tenth's narrowly, and gained on every seed. It is not the default: each diff grows by 46% for the whole run, it did not close the gap on labels, and these runs cover one model, one skew and a sparsity of 1.
  A finer grid for only the first 10,000 steps, while the token is slow anyway, would avoid most of that cost. It changes the schedule of the grid, which all sites share, and was not built.
- **The miss by size was partly one seed's.** That seed missed by 0.011, and the other two did not. What all three share is that the smallest sites' topic ends 0.035 to 0.062 above the sequential walk's, while the others end 0.01 below it on average.
  A step's share of signal follows the site's size. The baseline may be flattered here, because the sampling noise of its 16 rows lowers the rate of large sites most. That was not tested.
- **The worst tenth is in effect the hardest topic,** of which a single run's loss varies by about 0.04. Its remaining miss of 0.01 is too small for three seeds to tell from a tie, but has the same sign under all three skews.

## Rounded checkpoints

The starting weights were rounded with the error variance of a share of `depth` updates. pythia-14m, 4 rows, one seed:

| Share | Text loss after 1,000, 3,000 and 4,300 visits | Last overshoot | Label loss after 4,300 |
|---|---|---|---|
| 0 | 3.635, 3.521, 3.481 | 0.62 | 0.213 |
| 1 | 3.634, 3.524, 3.486 | 0.73 | 0.206 |
| 4 | 3.667, 3.547, 3.504 | 0.79 | |

The product has 0.5. Sparse updates were not measured with it.

## Runs within a region

pythia-14m, 4 rows, after 4,300 visits with a depth of 16 to 75. Under prototypes of the rule, with runs of 1, 3 and 6 and in a shuffled order, the label loss was 0.207, 0.232, 0.224 and 0.240, all at 93%.
**Runs of 25 from step 0 kept the accuracy at 17 to 24% for 3,600 visits.** Their period is about four turnarounds, at which a delayed loop resonates. Text was behind early, 4.27 against 3.90
after 400 visits, and level at the end. Late runs of 25 did no visible harm: begun at step 12,000, at a depth of 122, they left the label loss at
0.19 to 0.22 until step 17,700, against 0.22 before. That run had 1 row, and no control run. Its worst tenth had 0.37 near step 14,000 and 0.45 at the end, so it does not rule out harm to them.

On the product's tours, runs of twice the depth over the regions left text unharmed: 3.484 and 4.244 for the worst tenth, against 3.482 and 4.232. On labels, the training loss over visits 800 to 2,400 was 0.245 in a strict cycle,
0.275 with the runs that long visits get, and 0.284 with the depth over the regions, which short visits get. On the 2,100 rows they ended at 0.185, 0.182 and 0.191. Each is one seed.

## The control loop

- **A wrong guess: the cosine of consecutive displacements.** Over windows of two turnarounds it was -0.19 to 0.28 in stable runs and -0.15 to 0.18 in diverging ones. The preconditioner
  keeps the unstable directions small in the weights, so they do not show there.
- The versions' held-out loss is measured too rarely under privacy. A noisy training loss would be a further release.
- **The overshoot** is the product of a site's step and its displacement, in units that make it a loss. It is about 0.3 in a stable walk on text, 0.6 for SmolLM2, and 2 to 4 in an oscillating one.
  It follows from a charged release and public weights. Whether a model of billions of weights stays below the threshold of 1.5 is unknown. If not, the loop costs speed.

| Text loss; 4 rows | Without the loop | With it |
|---|---|---|
| pythia-14m, 3 times the rate and the tolerance, after 1,100 visits | 8.14 | 3.69, and 3.62 after 2,000 |
| distilgpt2, the same, after 400 | 9.4, with the prototype | 3.40 |
| pythia-14m, 3 times the tolerance, after 3,000 | 7.73 | 3.58, at about half the depth |

With three times the rate, the noise alone keeps the overshoot high, so the walk stays at two sites: 1,190 turnarounds for 2,400 visits. On labels it reached 90% after 2,400, with a relapse to 65% on the way.

The speed of recovery took three tries. At a fixed 0.15 doublings a turnaround, an oscillation in the labels' first 100 visits cost a stable walk 26 turnarounds. At 0.5 it cost 4, but with three times the
tolerance the walk overshot again, from a loss of 3.65 to 4.08. The increase is now additive, about three sites a turnaround. That last change came after most runs above. It does not affect
a run whose level stays at 0, as on text.

**The loop throttled labels for nothing.** With a topic that only slow sites have, the first 400 visits took 58 to 61 turnarounds, and 29 without the loop. A wrong guess was windup: the level never came near its bound.
That walk does oscillate, with a mean overshoot of 2 to 4, but later visits repair it. Text at three times the rate has 6 to 8, and labels 3 to 4. So the overshoot is now divided by 1 + 3 times the schedule's factor,
which is 4 at step 0 and 1.5 at step 3,000. That run now takes 114 turnarounds instead of 145. The figures above precede this.

| With the discount; 4 rows | Result | Before |
|---|---|---|
| Text, 3 times the rate, after 2,400 visits | 3.61 in 345 turnarounds | 3.60 in 1,190 |
| Text, 3 times the tolerance, after 4,000 | 3.56 in 78 | 3.55 in 95 |
| Labels, 3 times the rate | 33% after 400 visits, and 88% after 3,000, in 123 | 87% after 400, and 90% after 2,400, in 326 |

The last row is its price. A discount that fades as the level falls was meant to lower that, and ended at 55%, so recovery on labels at such a rate is erratic. Each is one run.

## Time against visits

![Modeled time against visits](lookahead-momentum.png)

`python -m benchmarks.learning.cohorts.plot` draws this, for pythia-14m's text. Visits are measured. Minutes are modeled, with turnarounds of 22.4 s for the walk and 21.5 s for FedAdam, an adapter of 21 million weights and a token of 18.5 updates a second,
which limits no row. The runs other than `auto` have 3 or 4 rows and one seed, so they are a little pessimistic.

| | Visits | Turnarounds | Minutes | With a server of 1 Gb/s | 1 Gb/s and 4 bits | 10 Gb/s |
|---|---|---|---|---|---|---|
| `auto`, with exact checkpoints | 4,040 | 107 | 40 | | | |
| Depth 64 | 6,500 | 103 | 38 | | | |
| Depth 128 | 9,900 | 79 | 29 | | | |
| Depth 256 | 15,600 | 63 | 24 | | | |
| A prototype of depth 256, with exact checkpoints and no loop | 13,800 | 54 | 20 | | | |
| FedAdam, 64 a round | 5,700 | 89 | | 48 | 40 | 34 |
| FedAdam, 128 | 6,400 | 50 | | 36 | 27 | 20 |
| FedAdam, 256 | 9,700 | 38 | | 41 | 27 | 16 |

FedAdam has Nesterov momentum of 0.7, rates of 2, 3 and 3, and the threshold of 0.05. Each was run once, without a further sweep. It is far stronger than the earlier baseline, and needs fewer turnarounds and visits than any
fixed depth. **Depth 256 takes 0.66 of its best time at 1 Gb/s, for a goal of half,** and 2.4 times its visits. Half would be 48 turnarounds. The limit is learning per turnaround: even FedAdam, whose gradients are not stale, needs 38.
The 24 minutes need a token of 11 updates a second, which has been [simulated](rounded-checkpoints.md) but not measured with that adapter. At the 9.7 that real nodes
reached with a smaller one (d71f9a54), it takes 27 minutes, or 0.75.

**The rule of a fixed depth.** It had a sum of 1 and no momentum. It now has the sum of `auto`, and a momentum that rises with the loss of rate, up to 0.8. Its rate follows the manifest's depth, so the control loop lowers the sum by lowering the depth.
A rate that followed each visit's age diverged at once, to a loss of 5.5: the ages of the first cohort run from 0 to 64, and their rates sum to 14. Half the rate for a site's first visit only still oscillated, and the loop stretched
depth 256 to 91 turnarounds. The rate therefore starts at 0.3 of its value, and rises over 24 turnarounds.
