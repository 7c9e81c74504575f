# Differential privacy, on by default

## Problem

Updates leave the site, and acceptors see them one site at a time. The question was whether the
default settings memorize identifiers. They do: from distilgpt2 without DP, greedy decoding returned
6 of 8 record numbers that training had read about 16 times, and 8 of 8 at 64 times. A number that
appears in 16 of a patient's notes reaches that in one epoch. The table is in docs/privacy.md.

The tiny model would have hidden this. It gave up no number in 1,024 or 4,096 visits, and in the
longer run even the 64-read group had an exposure of only 2.5 bits.

## Settings tried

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
drift and diverge under the noise, but it was still improving after 3,328 visits. A rate of 5e-3 was
better on the tiny model, but the optimizer changed too, and it is untested on a pretrained model and
on long walks, so the default rate is unchanged. That is the first thing to tune.

The noise multiplier sets how long a 20,000-note site lasts at ε = 8, δ = 1e-7: 5,097 steps at 0.6,
20,774 at 0.7, 43,585 at 0.8 and 101,814 at 1.0. At ten rounds an hour, 0.8 gives about six weeks.

The default is on although it costs much quality, because a leak cannot be undone. The private runs
are short and their models learned less, so they are weak evidence; the accountant's bound is the
real argument.

## Design choices

- **Our own noise, Opacus's clipping and accountant.** Opacus draws noise from a torch generator,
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
