# Preconditioning, and weighting rows by their error

## Problem

Three things were left after [the larger batch](signal-per-epsilon.md):

- On `kernel`'s labels, up to 500 of 600 sites ended with a higher loss than the base, although the accuracy rose.
- Labels needed 0.50 and 0.55 of 0.3.0's time with regional skew, for a target of 0.4. Three other
  cases needed 0.73 to 0.95, for a target of 0.7.
- Very small sites with topics of their own ended 0.4 to 0.6 worse than the base.

## Method

`benchmarks.learning.consortium` with the shipped route and skew by region. A cell is the mean over
the checkpoints in a range of visits. "Before" has three seeds, and each trial one unless stated. One seed's accuracy is
uncertain by about 0.7 points, and its text loss by 0.01.

## Overconfidence

Nearly every row's gradient was longer than 1, so clipping gave an answer at 99.9% the same length as a
confident error. That minimizes a linear loss, whose optimum has infinite margins: while most rows are right, they outvote
the errors, and the logits keep growing. With lengths proportional to the error, the sum is again the
gradient of the cross-entropy, up to a weight on each input. The length is min(1, e / full), where e is the
norm of 1 - p over the row's tokens. Text has e far above 1 and is unchanged. pythia-14m, loss and accuracy:

| Rows | `kernel`, 1,050 to 1,800 | `kernel`, 1,800 to 3,000 | `ontologies`, 600 to 1,050 |
|---|---|---|---|
| Before: equal lengths | 2.37, 41% | 2.51, 47% | 0.41, 91.8% |
| Full at 1, nothing else | 1.64, 39% | | 0.26, 92.0% |
| Full at 0.5, nothing else | 1.63, 39% | | |
| Equal lengths, preconditioned | | | 0.77, 90.2% |
| Full at 0.15, more strongly preconditioned at the old rate | 1.95, 33% | | 0.30, 92.1% |
| **Full at 0.5, the defaults** (three seeds) | 1.64, 46.5% | 1.67, 49.1% | 0.25, 92.3% |
| Full at 1, otherwise the defaults (two seeds) | 1.55, 45.9% | 1.60, 47.6% | |

So the weighting mends the loss and leaves the accuracy, and preconditioning without it makes the
overconfidence worse. The last row came after 0.5 was chosen. It is calibrated slightly better and learns
slightly slower, and both leave 100 sites above the base in the last version of their worst seed. Label smoothing was not tried.

## Preconditioning

The noise is the same in all directions, and the model's sensitivity is not. A Kronecker-factored Fisher matrix
of the base model says that damping 17% of the adapter's variance removes 84% of the noise's damage, for
pythia-14m and distilgpt2 alike. The same directions take most of a row's clipping norm. Each row is therefore multiplied by
P = (1 + F / (threshold x mean F))^-1/2 before clipping, and the noisy sum by P again. F comes from text that the base model
generates and from the public weights, so no privacy is spent. Sites need not agree on it, so the manifest has no table.
An [earlier trial](private-steps.md#what-gained-nothing) had scaled whole factors or columns; the steep directions are not aligned with those.

Text loss. The prototype kept the old grid and did not renormalize the step, so its rates count for 0.7 to 1 times as much:

| Prototype: threshold, rate | pythia-14m, 80 to 170 | 330 to 600 | distilgpt2, 40 to 80 | 170 to 330 |
|---|---|---|---|---|
| Before | 3.889 | 3.696 | 3.603 | 3.327 |
| 10, 2 times | 3.897 | | | |
| 1, the old rate | 3.823 | | 3.612 | |
| 1, 1.5 times | | | 3.567 | 3.240 |
| 1, 3 times | 3.894 | | | |
| 0.3, the old rate | | | 3.694 | |
| 0.3, 2 times | 3.844 | 3.656 | 3.561 | 3.260 |
| 0.1, 2 times | 3.810 | 3.648 | | |
| 0.1, 4 times | 3.858 | 3.668 | | |
| 0.03, 3 times | 3.801 | 3.620 | | |

| Product: threshold, rate | pythia-14m, 80 to 170 | 330 to 600 | distilgpt2, 40 to 80 | 170 to 330 |
|---|---|---|---|---|
| 0.3, the old rate | 3.846 | 3.660 | 3.621 | |
| 0.3, 1.4 times | 3.854 | 3.662 | 3.538 | 3.256 |
| 0.3, 2 times | 3.876 | 3.696 | | |
| 0.1, 1.4 times | 3.828 | 3.652 | | |
| 0.3, 1.4 times, F from synthetic notes | 3.836 | 3.669 | | |
| **Falling to 0.2, 1.4 times** (three seeds) | 3.828 | 3.653 | 3.520 | 3.245 |

- **Rounding probably limits it.** The product's grid grows with the rate, and the rounding error, a twelfth of a step's variance,
  is not damped. At a threshold of 0.3 it is an estimated 40% of the remaining damage. A grid half as wide would add about a bit
  to each weight of a diff. Rounding part of the weights first, and correcting the steep directions with the rest, was not tried.
- **More directions gained nothing:** 96 from 4,096 tokens gave 3.822, and 32 from 1,024 gave 3.823. The product keeps 16.
  Weighting the tokens by the other side's norm gave 3.843.
- **A wrong guess: one threshold for the whole walk.** The first steps have far to go in exactly the steep directions. After 24 visits
  the tiny test model had 4.45 without damping, 5.08 at 0.3 and 5.44 at 0.1, and a test of early learning failed. The threshold is now
  max(0.2, 10 / (1 + step)).
- **Sparse steps** apply P to whole factors and keep the drawn blocks. Blocks are drawn in runs, so that is close to the dense map.
  SmolLM2-135M changes a fifth of its weights, and no constant was fitted to it. From visit 80 to 110 its text loss was 3.08 against
  3.22 before, and its accuracy 77% against 18%.
- **Another wrong guess:** that the benchmark's small samples limit the labels. With four times the rows, the old step had 88.9% at
  visit 330 to 430, and the new one 92.1%, which is within a point of what the small samples give.

It costs 5 to 6% of the time of a row of 32 tokens, which the modeled time includes, and 1% at 256 tokens.

## Result

Time to 0.3.0's quality after five rounds, three seeds. [Every case](#every-case) is below.

| Case | Target | Before | Now |
|---|---|---|---|
| distilgpt2, labels, region | 0.4 | 0.50 | 0.18 |
| pythia-14m, labels, region | 0.4 | 0.55 | **0.60** |
| pythia-14m, labels, kind | 0.7 | 0.73 | 0.54 |
| pythia-14m, labels, size | 0.7 | 0.84 | 0.45 |
| pythia-14m, labels of `kernel`, region | 0.4 | 0.95 | **0.57** |
| pythia-14m, text, region | 0.7 | 0.55 | 0.41 |
| distilgpt2, text, region | 0.7 | 0.39 | 0.27 |

pythia-14m's accuracy with regional skew is ahead after 420 visits, 90.9% against 89.5%, and level after 1,000, where the
goal of 92.4% lies. No variant had more than 92.5% there. By the loss, the two missed cases need 0.14 and 0.20 of the time.

The lead shrinks in a long run. distilgpt2's text is 0.08 ahead after 250 visits and 0.016 after 1,900, in one seed. No longer
run of it was made, so it is open whether the higher rate needs a faster decay.

### Every case

[The manual](../docs/learning.md#600-sites) has the method. The figures are from e897545, and release 0.3.0 (a761831) ran under the same conditions.
Those marked \* are from 9eedb8d, which precedes the preconditioner and the weighting by error.

The first columns give what the defaults need to reach the quality of 0.3.0 after five rounds, as a
share of what 0.3.0 needs. The budget is the share that sites of 2,000 patients have spent. The last
columns give the visits to a given quality, as a multiple of those in a shuffled order. Each figure is from
the mean curve of three seeds. Accuracy flattens near 93%, so its ratios vary by about a fifth between
equal runs, and those of plain text by a twentieth.

| Task, model | Skew | 0.3.0's quality | Visits | Time | Budget | Against shuffled: 0.3.0 | Defaults |
|---|---|---|---|---|---|---|---|
| Labels, pythia-14m | region | 92.4% | 0.33 | 0.60 | 0.30 | 2.04 | 0.86 |
| | kind | 92.7% | 0.29 | 0.54 | 0.28 | 1.02 | 1.04\* |
| | none | 92.8% | 0.25 | 0.46 | 0.26 | 1.08 | 1.16\* |
| | size | 91.9% | 0.25 | 0.45 | 0.26 | 1.02 | 0.88\* |
| | uplink | 84.9% | 0.11 | 0.20 | 0.13 | 1.77 | 1.09\* |
| Labels, distilgpt2 | region | 92.5% | 0.10 | 0.18 | 0.11 | 2.60 | 1.15\* |
| | kind | 93.1% | 0.12 | 0.22 | 0.13 | 1.05 | 0.99\* |
| | none | 93.5% | 0.21\* | 0.36\* | 0.23\* | 1.10 | 0.78\* |
| Text, pythia-14m | region | 3.603 | 0.23 | 0.41 | 0.25 | 1.12 | 1.00\* |
| | kind | 3.601 | 0.23 | 0.42 | 0.25 | 0.97 | 1.01\* |
| | none | 3.606 | 0.32\* | 0.56\* | 0.30\* | 1.03 | 1.03\* |
| | size | 3.607 | 0.26 | 0.48 | 0.27 | 1.08 | |
| Text, distilgpt2 | region | 3.161 | 0.14 | 0.27 | 0.17 | 1.33 | 1.00\* |
| | kind | 3.156 | 0.21\* | 0.36\* | 0.23\* | 0.97 | 0.97\* |
| | none | 3.154 | 0.21\* | 0.38\* | 0.24\* | 0.98 | 0.98\* |
| Labels of `kernel`, pythia-14m | region | 42.8% | 0.32 | 0.57 | 0.30 | 2.10 | |

The corpus is `ontologies` unless stated. The time falls less than the visits, because a visit takes
1.8 times as long as in 0.3.0. The defaults ran for five rounds on `kernel`, and otherwise for 430 to 1,500 visits, which is
past 0.3.0's quality. The last column covers the first 500 visits, or 300 in the first row, and the one before it 1,500.

On `kernel`'s labels, 0.3.0 reached a loss of 1.78 against 1.66, and its last version was worse than the base at 100 to 200 sites against 100.

Twelve real nodes, made by the production commands with the same small model and notes, read full batches,
of 256 on both sides (`benchmarks.learning.consortium.real_cluster`). They learned slightly faster than the benchmark's
smaller samples at first, and spent the same epsilon, 5.1. There was one run of the nodes and three of the
benchmark, at 142bb58, which precedes the present batch, rate and preconditioner:

| pythia-14m, skew by region | 100 visits | 200 | 300 |
|---|---|---|---|
| Text loss: nodes, benchmark | 3.97, 4.01 | 3.89, 3.92 | 3.85, 3.86 |
| Label accuracy: nodes, benchmark | 65%, 57% | 80%, 78% | 86%, 83% |

## Small sites: still missed

`benchmarks.learning.consortium.small_sites`, the change of each site's loss after 100 rounds of pythia-14m:

| Patients | 440 | 1,000 | 2,000 | 6,300 | 20,000 | 200,000 |
|---|---|---|---|---|---|---|
| Before, two seeds | +0.42, +0.60 | +0.47, +0.57 | +0.03, +0.05 | -1.25, -1.22 | -0.88 | -5.16, -5.13 |
| The defaults, two seeds | +0.31, +0.44 | +0.37, +0.50 | -0.04 | -1.31, -1.32 | -0.90, -0.91 | -5.20 |
| The prototype at half its rate | +0.41 | +0.42 | -0.08 | -1.30 | -0.90 | -5.13 |
| The prototype, and factor B decays by 1% a full step | +0.26 | +0.29 | -0.08 | -1.11 | -0.89 | -4.91 |
| The defaults, and B's steep directions decay by 3% | +0.25 | +0.31 | -0.09 | -1.09 | -0.88 | -4.84 |
| The same by 10% | +0.12 | +0.15 | -0.12 | -0.85 | -0.79 | -3.83 |

The guess was that accumulated noise does this harm. Damping removed most of the noise's damage and little of the harm, and half the
rate removed none. So it is the specialization itself: what the larger sites teach makes unrelated text less likely. The last two rows
are an anchor to the base that needs no further pass, because (1 - P²) B approximates the preconditioned gradient of the divergence.
Like the [anchor on public text](signal-per-epsilon.md#what-is-missed-a-very-small-site-can-end-worse), it takes more from the other
sites than it gives the two smallest, and never brings them to zero. A decay of only 0.3% cost pythia-14m's labels 3 points of accuracy.
None of these is in the product.
