# Rounding an update to the grid

## Problem

The bits of a one-visit diff set the share of the ceiling on slow links. The first version rounded
to the nearest grid point, and lost quality quickly as the grid became coarser. The grid step is
`grid_ratio * learning_rate * sqrt(steps_per_visit)`.

## Options

Held-out loss of the built-in model with a 0.5 MB adapter: 150 sites with regional topics, 600
visits of four steps in shuffled order, one seed. Bits are the entropy of the diff, or its encoded
size in the first block. Differences under 2% are noise.

| optimizer | rounding | ratio | learning rate | loss | bits |
|---|---|---|---|---|---|
| plain `gram` | none | | 2e-3 | 0.605 | 32 |
| | nearest | 1.5 | 1e-3 | 0.648 | 1.52 |
| | nearest | 2.5 | 2e-3 | 0.768 | 0.88 |
| | nearest | 3.5 | 2e-3 | 0.878 | 0.56 |
| plain `gram` | stochastic | 2.5 | 1.4e-3 | 0.625 | 1.19 |
| | half-width dither | 2.5 | 1.4e-3 | 0.678 | 0.93 |
| | error feedback along the rank | 2.5 | 1.4e-3 | 0.674 | 0.97 |
| | length-preserving threshold | 2.5 | 1.4e-3 | 0.694 | 0.95 |
| normalized columns | none | | 1.4e-3 | 0.523 | 32 |
| | nearest | 1.5 | 1e-3 | 0.557 | 1.59 |
| | nearest | 2.5 | 1.4e-3 | 0.571 | 0.93 |
| | nearest, clamped to one step | 2.5 | 1.4e-3 | 0.577 | 0.93 |
| | error feedback along the rank | 2.5 | 1.4e-3 | 0.570 | 1.08 |
| | nearest, half the rate for factor A | 2.5 | 1.4e-3 | 0.784 | 0.66 |
| | length-preserving threshold | 2.5 | 1e-3 | 0.586 | 1.04 |
| | length-preserving threshold | 4 | 1e-3 | 0.599 | 0.68 |
| | length-preserving threshold | 6 | 1e-3 | 0.650 | 0.47 |

The first guess was that rounding noise did the damage, and error feedback weighted by the Gram
matrix, as in GPTQ, was built to steer that noise away from sensitive directions. But stochastic
rounding, which adds more noise, helped more. The damage was bias: whitening equalizes the rows of
an update and not its columns, so the weights of quiet columns never crossed half a grid step and
never trained. Normalizing the columns in the optimizer (`optimizer.md`) removes the cause, and
error feedback then gains nothing.

## Choice

Normalized columns with a length-preserving threshold. Each visit picks, from a sample of 4,096
weights, the threshold at which the rounded update's projection on the exact update has its full
length. At ratio 2.5 that is no better than nearest rounding. It is chosen because a fixed
threshold fails when the update is smaller than planned: a visit cut short to one of four steps has
half the size, and at rank 8 or less no weight could reach half a grid step.

Changes larger than any in the sample are clamped. That has no measurable effect on the loss, and
saves a third of the encoding time (`weight-codec.md`).

The ratio was chosen on distilgpt2, where the margin over AdamW is small. Setup and baseline are
those of `optimizer.md`: 60 sites, shuffled order, mean of three seeds, learning rate 1.6e-3.

| ratio | loss | worst decile | encoded bits |
|---|---|---|---|
| no rounding | 0.638 | 0.935 | 32 |
| 2 | 0.647 | 0.950 | 1.23 |
| 3 | 0.651 | 0.958 | 0.88 |
| 4 | 0.660 | 0.966 | 0.69 |
| AdamW | 0.671 | 0.965 | |

Ratio 4 would save 0.19 bit, but on fresh seeds in sweep order with 120 sites its loss was 3.1%
above AdamW's, against 1.6% for ratio 3. The default is 3. The built-in model would tolerate more,
and keeps the same default so that the scenarios measure what a real consortium gets.

## Following the learning rate

The grid step is proportional to the scheduled learning rate, so a diff has the same size at any
point of the schedule. Moving to another grid adds one rounding error and a float64 pass to the
codec, so the schedule is a staircase with four levels per factor of two. Weights are int16 while
they fit and int32 otherwise. A visit is refused if a weight is 2^24 grid steps from zero, where
float32 stops representing the grid; at the default settings that is a weight of 100,000.
