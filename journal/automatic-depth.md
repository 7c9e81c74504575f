# A depth that follows the rate

## Problem

A [fixed depth](lookahead.md) of 8 made four times as many updates and halved the worth of each, because it
lowered the early rate. The private rate decays by itself, so a depth that rises with the decay need
never lower it. The goals were the sequential walk's quality after five rounds within 10% of its visits,
in a sixth of its time, and in half the time of the best federated baseline. docs/lookahead.md has the result.

## Method

`benchmarks/learning/consortium` with `system=lookahead`, and regional skew unless another is named.
The *margin* is the delay tolerance over the learning rate, so depth + 1 = margin * sqrt(1 + step / 80),
rounded down. A cell is the held-out loss, as a mean over the seeds and over the checkpoints within 12% of the visit
count. The private step's defaults changed twice meanwhile, so each table has its own sequential row.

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

## Measuring the model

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
models about the same. So the tolerance is also limited to 1.6 times the default rate, and the probe only ever lowers it.

A step moves the weights along the gradient in proportion to its batch, so a batch above the default lowers the depth.
The first version counted from a batch of 256. When the default became 512, the scenarios, whose batch
is cut to 1, had twice the depth of a real consortium until the reference became 512 too.

## The final defaults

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

- No margin met both goals. A lower one does not remove the cost on text, which is about 15 to 20% from a margin of 1.
  The likely cause, not tested, is that the default rate is itself near the limit of stability, which one step of delay halves.
- pythia-14m could have a margin of 3 and an eighth of the time, for no more visits. The probe does not see that, and
  a constant of 3 would stall SmolLM2. An operator who has measured it can set `training.delay_tolerance`.
- The limit of 1.6 rests on SmolLM2's short runs. It lowers the scenarios' model from 2.15, and their early rate with it.
- The benchmark's reduced batch adds sampling noise, which delay amplifies. With five times the patients, distilgpt2's text
  lost 0.006 at a margin of 1.8 and 0.04 at 2.5 after 700 visits, instead of 0.03 and 0.07. That is one seed, on intermediate defaults.
- Averaging wins on time because 128 sites compute at once from the first second, on fresh weights. The walk has 1 to 9 in its first five rounds.
- Without privacy the rate is constant, so there is no decay to follow, and `auto` is refused.

## Federated baselines

Clients return the walk's own private update, dense and in 8 bits, and the server applies Adam. It steps once `clients`
results have arrived, with a quarter more in progress, so slow sites join a later round with a weight of 1 / sqrt(1 + age).
FedBuff starts a client after every result. 130 runs, not all to their end, tried 32 to 128 results a step, server rates
of 0.2 to 16 times the walk's, momentum of 0 to 0.9, decay over 20 to 200 rounds, and 64 or 128 clients in progress for FedBuff.

- The first grid was too low for pythia-14m, whose best rate is about 3 times the walk's, and the second too high for distilgpt2, where it is 1.5 to 2.5.
- On pythia-14m, momentum of 0.5 beat 0.9, 0.8 and 0. With only 30 to 100 rounds there is no time for more.
- A round of 128 takes 1.3 s for pythia-14m and 1.8 s for distilgpt2, hardly more than a visit: at the sizes
  really trained, 0.1 and 0.6 MB, the links do not hold averaging back. Release 0.3.0 had charged it for 16 MB.
- Labels need many small steps to leave the saddle point, so there 32 or 64 clients beat 128 per visit by far.
- FedBuff gets no more results a second than rounds that defer their stragglers, and its results are older.
  It starts slowly, and reached no target within its run.
- Several local steps were not tried again. They multiply a site's spending, and lost with 8-bit transfers before.
