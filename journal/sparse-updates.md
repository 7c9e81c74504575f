# Sparse private updates

## Problem

Noise does not compress, so a private diff of a 16 MB adapter had 1.1 MB, and the handoff was bound by
bandwidth. A visit can instead change a public random 1/k of the weights at sqrt(k) times the rate,
with the gradient clipped on those weights alone. Signal and noise per weight are then the same on
average. The method and the proxy's baselines are in `private-steps.md`.

## Cost in loss

Blocks of 256 consecutive weights, so that the codec and the gradient kernels copy whole rows.

| Model, weights | Rate | Visits | k = 1 | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|---|---|
| pythia-14m, 98,000 | 0.001 | 120 | 3.73 | 3.76 | 3.79 | 3.86 | | |
| distilgpt2, 590,000 | 0.004 | 120 | 3.328 | 3.336 | 3.353 | 3.409 | 4.008 | |
| distilgpt2, 4,700,000 | 0.002 | 120 | 3.389 | | | 3.401 | 3.418 | 3.449 |
| the same | 0.004 | 120 | 3.294 | | | 3.335 | 3.399 | **6.793** |
| the same, clamped at 2 | 0.004 | 60 | 3.418 | | | 3.462 | 3.556 | |

The guess was that k = 16 or 32 would be free at 4 million weights. It nearly is at half the best
rate, which is where a long walk spends almost all its visits. At the best early rate it is not: when
the blocks include one of the few sensitive weights, that weight moves sqrt(k) times too far, and the
loss jumps. The clamp removed the divergence (k = 16 at 590,000 weights and rate 0.006: 7.57 without
it, 3.72 with it), and not the cost.

The default therefore changes up to 600,000 weights, so that k is 1 for distilgpt2 and 7 at 16 MB,
with k at most 16. A weight moves by at most 2.5 times the learning rate; a limit of 1.5 cost another
0.04 at k = 8. In the last row k = 16 uses the limit of 2.5.

## Weak sites and the grid

A weak site's step is far below the grid. Rounding it without bias would add noise in proportion to
the step instead of its square, and undo the scaling. Such a site changes fewer blocks by one grid step
instead. After 240 visits of pythia-14m this cost nothing: 3.984, 3.987 and 3.993 for k = 1, 4 and 16 at
a signal of 64, and 4.271, 4.268 and 4.280 for k = 1, 16 and 128 at a signal of 16.

The first version skipped a visit whose share came to less than one block. Every site of a small
consortium from 0.2.0 then skipped for ever, at 40 records a second. A visit now changes at least one.

The old schedule moved the grid by quarter octaves, and each move rounded every weight again. The grid
now only halves, which is exact, and does so seven times in a million visits.

The blocks are drawn at random instead of from the site and its data position. The diff has to name
them in either case, and the worker then needs no identity.
