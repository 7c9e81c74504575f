# The optimizer

## Problem

Carrying Adam's moments would triple the token, and its moments do not compress like a diff. The
walk needs an optimizer that carries nothing, and whose held-out loss stays within 2% of
single-process AdamW on the same visits in shuffled order, for the mean and the worst decile of
sites.

All runs use `benchmarks/learning/quality.py` or a variant of it, with topics that follow six regions and a
constant learning rate. AdamW keeps its moments and float32 weights, clips the gradient norm at 1
and has a weight decay of 0.01. Each figure is the mean of the last two or three checkpoints.

## Normalized columns

Plain `gram` whitens a factor's gradient along the rank. Dividing each column by its root mean
square over the visit was added to stop rounding from starving quiet columns
(`update-rounding.md`), and it also helps without any rounding. Best learning rate tried, one seed:

| optimizer, float32 | built-in, 0.5 MB | distilgpt2 |
|---|---|---|
| AdamW | 0.954 | 0.648 |
| AdamW, beta2 0.95 | 0.945 | 0.649 |
| AdamW, betas 0.5 and 0.99 | 0.864 | |
| plain `gram` | 0.605 | 0.672 (one rate tried) |
| `gram` with normalized columns | 0.523 | 0.649 |

With rounding at 0.8 to 1.0 bit, distilgpt2 went from 0.714 to 0.635. Dividing by only the square root
of the column's size gave most of the gain on the built-in model (0.587 against 0.571). A lower
rate for factor A was worse on both models.

The built-in model flatters `gram`: its base is random, and AdamW with 128 tokens a step does badly
on it. Decisions were made on distilgpt2.

## Visit order

distilgpt2 with a bfloat16 base and rank 8; 60 sites, 120 visits of 2 steps x 2 notes x 64 tokens;
mean of seeds 0 to 2. The limit is the longest run of visits in one region.

| optimizer | order | learning rate | loss | worst decile |
|---|---|---|---|---|
| AdamW | shuffled | 1.4e-3 | 0.678 | 0.976 |
| AdamW | shuffled | 2e-3 | 0.671 | 0.965 |
| AdamW | shuffled | 2.8e-3 | 0.703 | 1.041 |
| AdamW | sweep, limit 12 | 2e-3 | 0.801 | 1.126 |
| `gram` on the grid | shuffled | 1.6e-3 | 0.651 | 0.958 |
| | shuffled | 2.4e-3 | 0.686 | 1.024 |
| | sweep, limit 2 | 1.6e-3 | 0.643 | 0.969 |
| | sweep, limit 3 | 1.6e-3 | 0.658 | 0.998 |
| | sweep, limit 4 | 1.6e-3 | 0.647 | 0.956 |
| | sweep, limit 6 | 1.6e-3 | 0.655 | 0.949 |
| | sweep, limit 12 | 1.6e-3 | 0.710 | 1.044 |
| | sweep, limit 12 | 1.1e-3 | 0.733 | 1.052 |

The sweep does forget, and a lower learning rate does not repair it. The limit went from 12 to 6.

Those seeds had chosen the settings, so the comparison was repeated on seeds 3 to 5, with 120 sites
and 240 visits. It came out less favorably:

| optimizer | order | learning rate | loss | worst decile |
|---|---|---|---|---|
| AdamW | shuffled | 1.4e-3 | 0.586 | 0.817 |
| AdamW | shuffled | 2e-3 | 0.572 | 0.792 |
| AdamW | shuffled | 2.6e-3 | 0.610 | 0.865 |
| `gram` on the grid | sweep, limit 6 | 1e-3 | 0.586 | 0.813 |
| | sweep, limit 6 | 1.3e-3 | 0.582 | 0.810 |
| | sweep, limit 6 | 1.7e-3 | 0.591 | 0.811 |
| | sweep, limit 6, grid ratio 4 | 1.3e-3 | 0.590 | 0.804 |
| | sweep, limit 12 | 1.3e-3 | 0.601 | 0.850 |

The mean is 1.6% above AdamW's best and the worst decile 2.3%, just outside the target. The worst
decile is four sites with four notes each, and its gap by seed was +4.7%, -3.0% and +5.0%. The gap
also grew from the short run to the longer one, and nothing longer was run on a pretrained model.
`grid_ratio = 2` or a limit of 4 are the next things to try if the gap proves real.

The built-in model, with 600 sites, 1,200 visits of 2 steps x 1 note x 128 tokens, seeds 0 to 2:

| optimizer | order | learning rate | loss | worst decile |
|---|---|---|---|---|
| AdamW | shuffled | 1e-3, 1.5e-3, 2.2e-3, 3.2e-3 | 1.079, 0.890, 0.846, 1.300 | 1.245 at best |
| `gram`, float32 | shuffled | 1.5e-3 | 0.583 | 0.972 |
| `gram` on the grid | shuffled | 1.5e-3 | 0.635 | 1.049 |
| | sweep, limit 6 | 1.5e-3 | 0.692 | 1.113 |
| | sweep, limit 12 | 1.5e-3 | 0.703 | 1.132 |

There rounding and the sweep each cost 9%, which AdamW's weakness hides.

## Weighting by note count

The optimizer ignores the scale of the gradient, so a loss weight would have no effect. A site's
weight therefore scales its number of steps, within `max_site_weight`. It is off because sites
count equally by default. Its effect on quality was not measured.
