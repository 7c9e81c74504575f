# A depth that follows the rate

## Problem

A [fixed depth](lookahead.md) of 8 made four times as many updates and halved the worth of each, because it
lowered the early rate. The private rate decays by itself, so a depth that rises with the decay need
never lower it. The goals were the sequential walk's quality after five rounds within 10% of its visits,
in a sixth of its time, and in half the time of the best federated baseline. [Momentum](lookahead-momentum.md) has since replaced this rule.

The first rule measured each model's curvature and met none of them. What raised the margin from 1.6 to 4 was
no better rule, but [a preconditioner](preconditioning.md) that removes the cause of the oscillation.

## Method

`benchmarks/learning/consortium` with `system=lookahead`, and regional skew unless another is named.
The *margin* is the delay tolerance over the learning rate, so depth + 1 = margin * sqrt(1 + step / 80),
rounded down. A cell is the held-out loss, as a mean over the seeds and over the checkpoints within 12% of the visit
count. The private step's defaults changed three times meanwhile, so each table has its own sequential row.

## The margin, and the delay correction

The rate and batch of 0.3.0, a shuffled order, two seeds. Labels also give the accuracy.

| Margin | Correction | distilgpt2 text, 700 | distilgpt2 labels, 700 | pythia-14m text, 1,500 | pythia-14m labels, 1,500 |
|---|---|---|---|---|---|
| Sequential | | 3.308 | 0.45, 92% | 3.676 | 0.44, 91% |
| 2 | no | 3.355 | 0.56, 88% | 3.664 | 0.47, 90% |
| 2 | yes | 3.341 | 0.47, 90% | | |
| 3 | no | 3.414 | 1.23, 68% | | |
| 4 | no | 3.576 | 1.83, 27% | 3.666 | 0.49, 91% |
| 4 | yes | 3.345 | 0.63, 86% | 3.692 | 0.43, 91% |
| 6 | no | 6.873 | 2.20, 17% | | |
| 6 | yes | 3.431 | | | |
| 8 | no | | | 3.670 | 0.50, 90% |
| 8 | yes | | | 3.689 | 0.54, 90% |
| 17 | no | | | 3.705 | 0.47, 89% |

The expectation was that the correction had stopped paying. It had not: it doubles distilgpt2's
margin, and costs pythia-14m's text 0.02. It was dropped all the same. It needs the parent's weights,
which limits the walk to [13.6 updates a second](token-pipeline.md) for good, whereas the margin matters only until the
depth reaches its limit, after 20,000 to 27,000 visits of a planned 600,000. Stored ledgers hold the corrected diffs and verify as before.

Two replacements that need no parent were rejected on paper. Training on weights extrapolated from older ones moves the
stability limit of a delayed step by less than 20%, and lowers it if the baseline is as long as the
delay. Shrinking the steep component of one noisy sum fails because that component is about as large as the noise's own.

## Measuring the model, a probe that was removed

A step follows the sum of clipped gradients, and delayed steps oscillate once their rates add up to about
pi / 2 over the largest eigenvalue of that sum's Jacobian. The probe finds it by power iteration with finite
differences. The table gives 1 / (eigenvalue * rate), at the rates of 0.3.0:

| Probe | pythia-14m | distilgpt2 | SmolLM2 |
|---|---|---|---|
| A new adapter, synthetic notes | 2.3 | negative | negative |
| With noise of the tolerance, two batches of 8, three draws | 2.0 to 4.4 | 0.5 to 0.8 | 1.4 to 1.7 |
| The same on public text | 1.5 to 2.7 | 0.9 to 3.3 | 2.2 to 4.5 |
| **One batch of 8 synthetic notes** | 1.2 to 1.4 | 0.4 to 0.7 | 1.0 to 1.4 |
| The corpus after 8 steps, 32 tokens | 1.3 | 0.7 | 1.5 |
| The same with 128 tokens | 1.0 | 0.6 | |
| The margin at which the walk diverged | 17 | 4 | 8 |

A new adapter is at a saddle point, so the probe first adds noise. Text and length matter little, and
the probe orders distilgpt2 below the others, as divergence does. It takes twelve gradients of 256 tokens: 1 s for pythia-14m, 10 s for
distilgpt2 and 21 s for SmolLM2 on one core. Rank 56 or 64 and bfloat16 change the margin by 14% or less.

It does not predict the harm below divergence. It allowed SmolLM2 twice the margin of the others, and at that margin
SmolLM2's loss first rose by a nat. Tighter limits on the entries, longer differences and more noise left the ratios between the
models about the same. So the tolerance was also limited to 1.6 times the default rate, and the probe only ever lowered it.

A step moves the weights along the gradient in proportion to its batch, so a batch above the default lowers the depth.
The first version counted from a batch of 256. When the default became 512, the scenarios, whose batch
is cut to 1, had twice the depth of a real consortium until the reference became 512 too.

## The first rule, without a preconditioner

Batch 512, the shipped route, two or three seeds. The probe gives pythia-14m and distilgpt2 a margin of 1.4, and SmolLM2 3.2.
Visits to the sequential walk's loss after 3,000, and the modeled time as a share of its time:

| Margin | pythia-14m text | pythia-14m labels | distilgpt2 text | distilgpt2 labels |
|---|---|---|---|---|
| 1 | | | 3,630, 0.42 | 2,640, 0.36 |
| **1.4** | 3,440, 0.29 | 4,030, 0.32 | 3,590, 0.28 | 3,230, 0.26 |
| 2 | | | 4,040, 0.20 | 3,600, 0.19 |
| 3 | 3,430, 0.12 | 3,250, 0.12 | | |

| SmolLM2, margin | Text after 200 | After 1,000 | Labels after 429, 567 and 650, one seed |
|---|---|---|---|
| Sequential | 3.18 | 2.89 | 36%, 67%, 56% |
| **1.6** | 3.45 | 2.97 | 51%, 49%, 64% |
| 2.2 | | | 22%, 20%, 54% |
| 3.2 | 4.16 | 2.99 | 17%, 17%, 18% |

No margin met both goals. At 1.4, text needed 1.15 and 1.20 times the visits with skew by region, 1.07 and 1.16 by kind of site,
1.17 and 1.12 without skew, and pythia-14m 1.06 by size and 0.99 on `kernel`. pythia-14m could have had a margin of 3, which stalled SmolLM2.

## Looking for a better rule

distilgpt2 on text, one seed each. The sequential row is the mean of three.

| Change | After 200 | 400 | 700 | 1,000 | 1,500 |
|---|---|---|---|---|---|
| Sequential | 3.392 | 3.284 | 3.180 | 3.131 | 3.067 |
| A growing margin: one more site in 100 visits | 3.481 | 3.339 | 3.338 | 3.416 | |
| The same from 6 sites, with the rate's factor at most 0.35 | 3.631 | 3.387 | 3.337 | | |
| The same from 10 sites, at 0.7 times the rate and at most 0.2 | 3.721 | 3.532 | 3.353 | 3.310 | |
| Margin 3, steep factors scaled down after the noise | 3.480 | 3.363 | | | |
| Margin 3, steep columns scaled down after the noise | 3.477 | 3.308 | | | |
| Margin 3, steep factors, before clipping and after the noise | 3.502 | 3.361 | | | |
| Margin 3, steep columns, before clipping and after the noise | 3.415 | 3.294 | 3.237 | 3.139 | 3.071 |
| Margin 3, a prototype of the Kronecker-factored preconditioner | 3.375 | 3.242 | 3.148 | 3.101 | |
| Margin 6, the same | 3.421 | 3.269 | 3.163 | 3.123 | 3.060 |

- **A wrong guess: only the first visits are sensitive.** With a growing margin, the walk oscillated once the margin reached 3, and its loss
  was 3.60 after 1,140 visits.
- **A lower early rate buys no depth.** The sum of the rates decides, and the walk learns less per visit.
- **The oscillation shows in public updates.** In that run, consecutive updates had a cosine of 0.008 before it and 0.029 during it, and
  those twice the age apart a negative one. With the preconditioner it is 0.001 to 0.002. A control loop on that was not built. It could
  only have held distilgpt2 near a margin of 2, and a holder that runs ahead of the weights lacks the updates to compare.
- **The cause is a few directions.** After 600 visits, the steepest had an eigenvalue of 3 over the initial rate. Three quarters of it lay in 2% of the
  blocks, in three factors of the first layer's attention, with rank 1 in each. Gradients on synthetic notes single out the same factors.
  Scaling by those gradients helps, but a diagonal cannot remove a direction of rank 1, and the preconditioner does.

## The shipped rule

The preconditioner came with 1.4 times the rate, so a margin of 4 is 5.6 of the earlier ones. Its threshold follows the model's mean curvature and the rate
follows its noise tolerance, so the probe was deleted. It had never predicted the harm.

At a margin of 4 from step 0, SmolLM2's text loss jumped to 4.7 after 53 visits and to 3.9 after 282, and distilgpt2's loss on labels
was 2.8 after 100. The shipped preconditioner also damps less in its first 50 steps. So the depth starts at 0:

| One more site in | distilgpt2 text, 400 | 700 | SmolLM2 text, 200 | Time lost with visits of 0.61 s, modeled |
|---|---|---|---|---|
| **40 visits** | 3.274 | 3.155 | 3.036 | 45 s |
| 80 visits | 3.240 | 3.147 | 3.026 | 115 s |
| Sequential | | | 3.011 | |

The two are within the noise of one seed, so the faster one was taken. SmolLM2 thus informed the ramp, and is no independent check of it. `kernel` was run only afterwards.

docs/lookahead.md compares the rule with the preconditioned sequential walk. Against the sequential walk without a preconditioner, for which the goals were set:

| Visits and modeled seconds to its loss after 3,000 | pythia-14m text | `kernel` text | pythia-14m labels | distilgpt2 text | distilgpt2 labels |
|---|---|---|---|---|---|
| That walk | 3,000, 3,610 | 3,000, 3,800 | 3,000, 3,720 | 3,000, 3,650 | 3,000, 3,750 |
| The first rule | 3,440, 1,040 | | 4,030, 1,180 | 3,590, 1,000 | 3,230, 980 |
| **The shipped rule** | 2,430, 360 | 2,210, 360 | 750, 220 | 2,990, 400 | 490, 190 |
| The preconditioned sequential walk | 2,180, 2,760 | 2,240, 3,000 | 490, 660 | 2,240, 2,910 | 320, 430 |

- The goals for visits and time are met against that walk. Part of that is the new step's gain: against the preconditioned walk, distilgpt2's
  text needs 1.3 times the visits. On labels the new step mostly improves the loss, not the accuracy.
- Some cost is unavoidable. The noise of the last `depth` updates has not been seen by any gradient, so it is uncorrected. That part grows with the depth
  times the squared rate, and fades as the rate falls.
- Another wrong guess was that the benchmark's reduced batch causes the cost. With four times the patients, pythia-14m's text lost 0.032 after 1,500 visits, against 0.030.
- The goal against averaging is missed by a factor of 11. It has 160 sites computing from the first second, and the walk 1 to 25 in its first five rounds.
  Even 25 from the start would take 170 s for 3,000 visits, against FedAdam's 72.
- Without privacy the rate is constant, so there is no decay to follow, and `auto` is refused.

## Federated baselines

Clients return the walk's own private update, dense and in 8 bits, and the server applies Adam. It steps once `clients`
results have arrived, with a quarter more in progress, so slow sites join a later round with a weight of 1 / sqrt(1 + age).
FedBuff starts a client after every result. 130 runs, not all to their end, tried 32 to 128 results a step, server rates
of 0.2 to 16 times the walk's, momentum of 0 to 0.9, decay over 20 to 200 rounds, and 64 or 128 clients in progress for FedBuff.

All of those runs were without the preconditioner. The best ones' modeled seconds, and visits, to the loss of that sequential walk after 3,000:

| | pythia-14m text | pythia-14m labels | distilgpt2 text | distilgpt2 labels |
|---|---|---|---|---|
| FedAdam, 64 or 128 results a round | 85 (8,600) | 215 (10,900) | 139 (5,700) | 148 (5,900) |
| FedBuff, extrapolated from a loss that still fell steeply | 105 (11,200) | 125 (13,000) | 180 (8,800) | 160 (7,500) |

With the preconditioner and the same absolute server rate, the first cell is 60 s (5,800).

- The first grid was too low for pythia-14m, whose best rate is about 3 times the walk's, and the second too high for distilgpt2, where it is 1.5 to 2.5.
- On pythia-14m, momentum of 0.5 beat 0.9, 0.8 and 0. With only 30 to 100 rounds there is no time for more.
- A round of 128 takes 1.3 s for pythia-14m and 1.8 s for distilgpt2, hardly more than a visit: at the sizes
  really trained, 0.1 and 0.6 MB, the links do not hold averaging back. Release 0.3.0 had charged it for 16 MB.
- Labels need many small steps to leave the saddle point, so there 32 or 64 clients beat 128 per visit by far.
- FedBuff gets no more results a second than rounds that defer their stragglers, and its results are older.
  It starts slowly, and reached no target within its run.
- Several local steps were not tried again. They multiply a site's spending, and lost with 8-bit transfers before.
