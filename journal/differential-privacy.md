# Differential privacy, on by default

The rate, schedule, noise and accountant chosen here were later replaced: see `private-steps.md` and
`privacy-accountant.md`.

## Problem

Updates leave the site, and acceptors see them one site at a time. The question was whether the
default settings memorize identifiers. They do: from distilgpt2 without DP, greedy decoding returned
4 to 8 of 8 record numbers that training had read about 16 times, and 7 or 8 at 64 times. A number that
appears in 16 of a patient's notes reaches that in one epoch. The table is in docs/privacy.md.

The tiny model would have hidden this. It gave up no number in 1,024 or 4,096 visits, and in the
longer run even the 64-read group had an exposure of only 2.5 bits.

## Batch and noise multiplier

Held-out loss, one run each, noise multiplier 0.8. distilgpt2 starts at 3.38 and the tiny model at
6.67. All but the last row predate column normalization in the optimizer.

| Model | Expected batch | Learning rate | Visits | Notes read | Loss |
|---|---|---|---|---|---|
| distilgpt2, no DP | 4 | 1e-3 | 16 | 256 | 0.84 |
| distilgpt2 | 64 | 3e-4 | 2 | 512 | 3.36 |
| distilgpt2 | 64 | 1e-3 | 2 | 512 | 3.26 |
| distilgpt2 | 16 | 1e-3 | 48 | 3,072 | 2.67 |
| distilgpt2 | 64 | 1e-3 | 12 | 3,072 | 2.66 |
| distilgpt2 | 64 | 1e-3 | 32 | 8,192 | 1.98 |
| tiny | 4 | 1e-3 | 3,328 | 53,248 | 2.99 |
| tiny | 64 | 1e-3 | 256 | 65,536 | 3.10 |
| tiny | 64 | 5e-3 | 256 | 65,536 | 2.18 |

Progress followed the notes read, not the visits. Visits are the scarce resource of a sequential
walk, so the default batch is 64. A wrong guess: a batch of 4 at a constant rate was expected to
drift and diverge under the noise, but it was still improving after 3,328 visits.

The noise multiplier sets how long a 20,000-note site lasts at ε = 8, δ = 1e-7: 5,097 steps at 0.6,
20,774 at 0.7, 43,585 at 0.8 and 101,814 at 1.0. At ten rounds an hour, 0.8 gives about six weeks.

The default is on although it costs much quality, because a leak cannot be undone. The private
models learned less, so the failed attacks are weak evidence; the accountant's bound is the real
argument.

## Learning rate, grid and schedule

Version 0.1.0 used the non-private settings: a constant rate of 1e-3 and grid ratio 3. The tiny model
suggested 5e-3. That guess was wrong: at 4e-3, the loss of pythia-14m rose to 4.3 in 32 visits.

Full runs were too slow for a sweep, so these use a proxy, which is not in the repository. It keeps
only the first 1,500 output tokens and those of the corpus, and takes 8 notes a step at noise 0.1,
the same ratio as 64 at 0.8. Its losses compare only with each other. With the real batch, the loss
after 32 visits was 1.48 against the proxy's 1.53 on seed 1, and 1.50 against 1.68 on seed 2.
There are 8 sites and 32 held-out notes, and differences under 0.05 are noise.

Seed 0, at a constant rate:

| Rate | Grid ratio | Other change | pythia-14m, 64 visits | 256 visits | distilgpt2, 32 visits | 64 visits |
|---|---|---|---|---|---|---|
| 2.5e-4 | 1 | | 1.33 | 0.82 | | |
| 5e-4 | 1 | | 1.10 | 0.74 | 2.12 | 1.54 |
| 1e-3 | 1 | | 1.02 | 0.77 | 1.58 | 1.15 |
| 2e-3 | 1 | | 1.29 | 1.36 | 1.21 | 0.88 |
| 4e-3 | 1 | | | | 0.96 | 0.85 |
| 8e-3 | 1 | | | | 1.70 | 3.46 |
| 1e-3 | 3 | | 1.18 | 1.03 | 1.58 | 1.11 |
| 2e-3 | 3 | | 2.19 | 2.02 | 1.28 | |
| 1e-3 | 1.5 | | 1.00 | 0.80 | | |
| 1e-3 | none | | 1.03 | 0.80 | | |
| 1e-3 | 1 | no column normalization | 1.00 | 0.80 | | |
| 1e-3 | 1 | no whitening either | 0.97 | 0.78 | 1.52 | |
| 1e-3 | 1 | factor A at 0.3 of the rate | 1.02 | 0.83 | 1.92 | |
| 1e-3 | 1 | weight decay to an RMS of 0.03 | 1.02 | 0.71 | 1.59 | 1.17 |
| 1e-3 | 1 | weight decay to an RMS of 0.015 | 1.12 | 0.88 | | |
| 2e-3 | 1 | one step of 256 notes at noise 1.21 | 0.93 | 0.71 | 1.53 | 1.07 |

- **Whitening and column normalization do nothing under noise.** The noise is already white, so
  `gram` is plain SGD there. The optimizer is unchanged.
- **The coarse grid hurts.** Rounding adds about half to the variance of the noise at ratio 3. Ratio
  1 matches no rounding. It costs 2.2 bits a parameter instead of 0.9, on a visit that is 5 to 11
  times longer. Ratio 1.5 (1.6 bits) was as good here, but lost to no rounding at higher rates.
- **No rate suits both models at first.** 1e-3 is the highest that is safe on both. The first 100
  visits matter little to a consortium of 600 sites.
- With the real batch, a frozen factor A (1.32 after 32 visits, against 1.25), rank 2 (1.35), four
  times larger initial weights (2.74) and 16 steps of 16 notes (1.64 after 16 visits, against 1.44)
  were no better on pythia-14m.

Longer walks on fresh seeds, starting at 1e-3. The decay is a cosine to 5% over 1,000 visits:

| Model | Grid ratio | Schedule | Seed | 64 visits | 256 | 384 | 1,024 | 1,792 |
|---|---|---|---|---|---|---|---|---|
| pythia-14m | 3 | constant | 1 | 1.35 | 1.16 | 1.20 | 1.29 | 1.12 |
| | 3 | constant | 2 | 1.38 | 1.17 | 1.17 | 1.15 | 1.18 |
| | 1 | constant | 1 | 1.18 | 0.92 | 0.89 | 0.83 | 0.87 |
| | 3 | decay | 1 | 1.31 | 1.14 | 1.06 | 0.68 | 0.63 |
| | **1** | **decay** | 1 | 1.14 | 0.84 | 0.79 | 0.57 | 0.54 |
| | **1** | **decay** | 2 | 1.10 | 0.77 | 0.72 | 0.49 | 0.46 |
| | 1 | decay and weight decay | 1 | 1.12 | 0.80 | 0.73 | 0.54 | 0.52 |
| | 1 | decay from 2e-3, one step of 256 notes | 1 | 1.14 | 0.73 | 0.69 | 0.49 | 0.46 |
| distilgpt2 | 3 | constant | 1 | 1.28 | 0.77 | 0.71 | | |
| | **1** | **decay** | 1 | 1.22 | 0.72 | 0.66 | | |

The old settings stop improving after 256 visits, less than one round of 600 sites, while the
weights keep growing: their RMS went from 0.026 to 0.11. With the decay it stays at 0.047. The gain
on distilgpt2 is small as far as it was run, which is before most of the decay.

The check without the proxy was `benchmarks/learning/privacy_extraction.py` with pythia-14m and one site of
2,000 notes, whose batch is 20. With that much noise the old settings degrade:

| Settings | 230 visits | 460 | 690 |
|---|---|---|---|
| Ratio 3, constant | 2.07 | 2.40 | 2.44 |
| Ratio 1, decay | 1.45 | 1.22 | 1.03 |

A model that learns more also learns more of what many notes repeat. A number in 64 notes had an
exposure of 2.9 bits after 690 visits with the old settings, and 6.0 after 923 with the new ones.
The bound for one note is the same.

The choice is ratio 1 with the decay. These are existing manifest fields, which `consortium init`
sets, so no signed manifest changes its meaning and 0.1.0 nodes can still join. Two better rows were
not adopted:

- **Weight decay** gains little here, and needs a new field that 0.1.0 nodes would refuse. Without
  it the weights still drift at the final rate. By the square-root law they would reach an RMS of
  0.11 after about a million visits; nothing beyond 2,200 visits was run.
- **One step of 256 notes** at noise 1.21 gives a 20,000-note site as many visits at the same
  epsilon, and a 15% lower loss on one seed. But it needs a sample rate of 0.0128, so a site with
  6,400 notes would take about a third of the notes per visit, and the whole visit would have to
  fit the deadline as one step. With the real batch, 200 notes at noise 1.11 were behind after 32
  visits (1.49 against 1.37). It is the next thing to try for consortia of large sites.

## The cost of a step

`benchmarks/learning/privacy_step.py`, seconds for 64 notes on one thread, before and after:

| Model | Before | After |
|---|---|---|
| pythia-14m, float32 | 8.1 | 4.4 |
| distilgpt2, bfloat16 | 20.6 | 17.1 |
| distilgpt2, float32 | 38.1 | 36.3 |

The guess was that hooks and per-factor clipping dominated. They were about a tenth of a step. The
overhead was the logits: autograd's cross-entropy allocates and fills several copies of them, padding
included. The output layer's gradient is now computed in closed form in one buffer. A probe falls
back to autograd for models that scale or cap their logits. Clipping and noise moved to flat
tensors, which should save kernel launches on a GPU. Most of what remains is the base model's matrix
products. Three attempts failed:

- Packing short notes up to `batch_size * sequence_length` tokens was slower on distilgpt2: 19 to
  24 s against 16 to 19 s.
- Fused attention, with the output embeddings as keys and values, gives the same gradient without
  logits. It was twice as fast for pythia-14m's width, and almost three times slower in bfloat16
  for distilgpt2's.
- `scatter_` on the bfloat16 logits cost 3 s a step in copies. Index assignment does not.

## Design choices

- **Our own noise, Opacus's per-note gradients and accountant.** Opacus draws noise from a torch generator,
  whose CPU seed has 32 effective bits. We expand a fresh 256-bit key with BLAKE3 instead.
- **A probe before vectorized clipping.** Opacus assumes that a layer's first input dimension
  indexes examples. OPT flattens notes and tokens together, which would clip per token. Such models
  take one backward pass per note.
- **No clipping-norm setting.** The optimizer ignores the gradient's scale, so clipping every note
  gives the most signal per unit of noise.
- **The budget is a file beside the keys, checked against the token.** The state directory can be
  wiped, and the token alone misses uncommitted updates. Restoring the whole machine still loses
  the uncommitted ones since the backup.
- **A sparse, noisy held-out loss.** Reporting none would remove the learning curve by default.
  Reporting at each of 10,000 visits would need about seven times the noise of 200 reports.

## Failures

- The first exposure estimate fitted a normal distribution to 64 candidates, and gave 13.5 bits for
  a model that had learned nothing. It now reports the plain rank among 128.
- A refusal from a visit that began before a manifest raised `epsilon` would have left the site not
  ready. The client now compares the refusal's settings with the current ones.

## Memory in bfloat16 on a CPU

Long private runs of the extraction benchmark grew to about 7 GB, for an unknown reason. Private steps
alone did not reproduce it: distilgpt2 rose from 0.9 GB to a plateau of 1.2 GB within 20 steps. That
part is oneDNN's cache of kernels by shape. With `ONEDNN_PRIMITIVE_CACHE_CAPACITY` and
`LRU_CACHE_CAPACITY` at 64 it stayed at 0.9 GB, and a step took 9.5 s instead of 8.6 s (one run each),
so the caches keep their defaults.

The cause was found later, and the step was rebuilt: see private-step-speed.md and fixed-shapes.md.
