# The size of a private step

## Problem

On real text, the private defaults of 0.2.0 made pythia-14m worse than its base within 120 visits.
Every step was normalized to the same size, whatever the model and however little signal it held,
and a slow site with a batch of 2 moved the weights as far as one with 64. The synthetic notes had
hidden this: they are so regular that any rate learns them.

## Method

The sweeps used a proxy that is not in the repository: the `ontologies` corpus in seven topics, 48
tokens, rank 8, the output layer cut to the corpus's commonest tokens, and 16 notes a step with the
noise scaled to a stated *signal* (batch over noise multiplier, 256 unless given). One step per visit,
no rounding. The loss starts at 4.387 for pythia-14m and 4.159 for distilgpt2. Seeds differ by about
0.02; a cell is one seed unless it shows two. SmolLM2 and the `kernel` corpus were kept out of all
tuning, except that SmolLM2's noise tolerance was looked at and 32 kernel sections served as public
text for the preconditioner below. The figures of the shipped code are in docs/learning.md.

## A rate for each model

Divergence from the base model, in nats per token, after adding noise to a new adapter:

| Noise | 0.002 | 0.008 | 0.032 | 0.064 | Best rate |
|---|---|---|---|---|---|
| pythia-14m | 0.030 | 0.48 | 4.6 | 8.0 | 0.0007 to 0.001 |
| distilgpt2 | 0.000 | 0.0005 | 0.030 | 0.55 | 0.004 to 0.008 |

The first idea was to measure the curvature with small noise. It would have put distilgpt2's rate 30
times above pythia's, where the best rates differ by 7. LoRA is a product of two factors, so damage
grows with the fourth power of the noise once B is as large as A. The noise at which the divergence
reaches 0.5 differs by 8, and a tenth of it fits both. distilgpt2 diverges at 0.016, under 3 times its
default. Without privacy (shipped code, 210 visits), pythia-14m reached 3.60, 3.59, 3.70 and 4.04 at
rates of 1e-4, 2.5e-4, 5e-4 and the old 1e-3, and distilgpt2's best was already known as 1.3e-3 to
1.6e-3. A fortieth of the tolerance fits both.

## Schedule

The rate is divided by sqrt(1 + step / T), which needs no planned end. AdamW has the same noise.

| Model | Rate | T | 120 visits | 480 | 1,920 |
|---|---|---|---|---|---|
| pythia-14m | 0.0007 | 10 | 3.761 | 3.618 | 3.501 |
| | 0.0007 | 30 | 3.731 | 3.584 | 3.461 |
| | 0.0007 | 100 | 3.742 | 3.585 | 3.443 |
| | 0.0007 | 400 | 3.746 | 3.616 | 3.496 |
| | 0.0014 | 10 | 3.723 | 3.578 | 3.456 |
| | 0.0014 | 400 | 3.882 | 3.821 | 3.696 |
| | AdamW, best of 3 rates and 2 schedules | | 3.746 | | 3.472 |
| distilgpt2 | 0.004 | 30 | 3.328 | | |
| | 0.004 | 200 | 3.299 | | |
| | 0.008 | 30 | 3.283 | 3.173 | |
| | 0.008 | 200 | 3.513 | 3.848 | |
| | AdamW, best of 2 to 4 rates | | 3.296 | 3.149 | |

Late in a run only rate x sqrt(T) matters. T = 80 puts that product near the best for both models. An
exponent of 0.75 gave 3.491. A clock that counts signal instead of visits was considered and not
built: it needs a field in every record, and the square root below covers most of the case.

## Weighting by signal

Theory says that steps proportional to the signal keep every site at the same ratio of noise to
progress. That is safe and too timid. A step is (signal / 256) to the given power; pythia-14m:

| Sites' signals | Visits | Power 0 (0.2.0) | 0.5 | 1 | 2 |
|---|---|---|---|---|---|
| all 4 | 480 | **4.554** | 4.299 | 4.371 | |
| all 16 | 480 | 4.230 | 4.110 | 4.232 | |
| all 64 | 480 | 3.883 | 3.854 | 3.918 | |
| 13 to 512 by topic, two seeds | 480 | 3.787 | 3.796 | 3.833 | 3.879 |
| the same, sites above 256 weigh more | 480 | | 3.800 | 3.897 | 4.189 |
| 256 at one visit in four, else 4, two seeds | 960 | 3.827 | 3.689 (one) | 3.673 | |
| 256 at one visit in four, else 15, two seeds | 960 | 3.791 | 3.683 | 3.681 | |

If the weak sites of the last two rows skip, the loss is 3.684. So at power 0 they do harm, and at 0.5
or 1 they do none. The choice is 0.5 down to a signal of 64 and 1 below it (3.686 and 3.679 in those
rows), which keeps the bound of the theory for the weakest sites. Giving large sites more weight
gained nothing, so above 256 sites count equally.

## A strong signal overshoots

A wrong guess: more signal at the same step size can only help. distilgpt2, 30 visits, rate 0.006 to
0.007, with each entry of the noisy sum clamped to a multiple of the noise's deviation:

| Signal | No clamp | 3 | 2 | 1 |
|---|---|---|---|---|
| 256 | 3.536 | 3.535 | 3.537 | 3.547 |
| 600 to 768 | **7.364** | 3.503 | 3.451 to 3.484 | |
| 4,096 | **8.111** | 3.698 | 3.745 | 3.540 |
| 4,096 at half the rate | | | 3.429 | 3.423 |

A 2,000,000-note site has a signal of 600, so the first version would have been damaged by the best
sites. A few weights carry most of the gradient and most of the curvature. Adam protects them with its
second moment; the clamp does so without state. It is at 1.5, and above a signal of 512 the early rate
is lowered by up to a half.

## What gained nothing

At 120 visits, against 3.736 for pythia-14m and 3.28 to 3.33 for distilgpt2:

- Scaling each factor, or each column, by its gradient's size on public text before clipping: 3.68 to
  3.73 and 3.28 to 3.31 at their best rates. The gain on one model did not pay for a table in the manifest.
- A frozen factor A: 3.747, and 3.43 for distilgpt2. Factor A at three times the rate: 3.715.
- An initial A three times larger: 4.137 and 3.287.
- Runs of six visits in one topic cost 0.07, and raised the loss early on. The sweep's limit was left as it is.

## After the defaults were fixed

- **Pooled Opacus stays ahead** by up to 0.11, although the proxy had the optimizers level. The proxy
  gave both the same noise. At the same epsilon the pool is seven times larger and spends everything on
  a short run: its noise multiplier was 0.55, where the sites' were about 0.6 to 1.0. The part that is
  due to one topic per step was not measured separately.
- **Slow sites.** With every site cut to about 11 notes a visit, the shipped code took pythia-14m from
  4.48 to 4.24 in 210 visits, and to 4.37 under a manifest of 0.2.0. The loss fell at every report.
- **Manifests of 0.2.0** at full batches stalled at 4.03 to 4.06 with the signal's scale alone. With the
  decay applied to them too, they reach 3.92 in 252 visits. `consortium calibrate` was added because
  their rate cannot suit every model.
- **The first steps are at the edge.** After 4 visits one distilgpt2 run had a worst topic above the
  base's (4.47 against 4.32), and labelled examples from skewed sites overshoot at the default rate. A
  short warmup, or a clamp on the step's norm in function space, is the next thing to try.
- No GPU could be had, so the default batch was not run at 600 sites.

## Seven real nodes

These runs have the defaults of release 0.3.0 (a761831). A cell gives the loss on unseen texts, as the mean over
topics and for the worst topic.

`benchmarks/learning/default_consortium.py` makes one site per topic with the production commands, gives no
training setting, and scores the exports with stock PEFT. The runs were limited by time. They publish
every 30 or 90 s, and † marks `walk.visit_deadline_s=600`, under which the CPU computes full batches.

| Model, corpus | Base | Runs | Visits | Notes read | Walk | Pooled Opacus |
|---|---|---|---|---|---|---|
| pythia-14m, `ontologies` | 4.48, 4.79 | 3 | 106 to 121 | 26,000 to 31,000 | 3.82, 4.34 | 3.71, 4.27 |
| pythia-14m, `kernel` | 4.53, 4.66 | 3 | 77 to 94 | 5,400 to 9,400 | 4.44, 4.57 | 4.40, 4.55 |
| distilgpt2†, `ontologies` | 4.17, 4.32 | 2 | 50 | 12,800 | 3.39, 3.85 | 3.29, 3.86 |
| distilgpt2, `ontologies` | 4.17, 4.32 | 1 | 113 | 7,400 | 3.50, 3.91 | |
| distilgpt2†, `kernel` | 3.83, 3.92 | 2 | 12 to 14 | 2,800 | 3.75, 3.84 | 3.74, 3.84 |
| distilgpt2†, `kernel` | 3.83, 3.92 | 1 | 4 | 1,000 | 3.79, 3.87 | |
| SmolLM2-135M-Instruct†, `ontologies` | 3.94, 4.28 | 1 | 7 | 1,800 | 3.17, 3.55 | |

No scored version had a mean loss above the base's.

**The walk is up to 3% behind one process that holds all notes.** `benchmarks/learning/opacus_baseline.py` runs
stock Opacus and AdamW on about as many notes, once, at the better of two rates (one for distilgpt2
on `kernel`). It spends the epsilon that the walk's sites reported, 4.9 to 5.4, on the pooled notes,
so it needs less noise than a site, and every batch mixes the topics.
