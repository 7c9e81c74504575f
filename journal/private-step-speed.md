# The speed and memory of a private step

## Problem

A private visit is most of a round's time, and fixed shapes add 20 to 37% of padding to it. The goal
was 90% of PEFT without privacy and twice stock Opacus, with that padding counted.

## What each change gains

Tokens a second for one batch of 20 rows of 48 tokens, on one thread, by CPU time. Medians of five
alternating runs on a busy machine, so differences under 15% are noise.

| | pythia-14m, float32 | distilgpt2, float32 | distilgpt2, bfloat16 |
|---|---|---|---|
| Everything | 3,178 | 305 | 645 |
| MKL instead of oneDNN | 1,744 | 179 | 664 (unused) |
| All logits at once | 2,075 | 310 | 636 |
| Fused attention | 3,195 (unused) | 298 (unused) | 581 |
| One block in 8 selected | 3,002 | 284 | 599 |
| Only the last half of the layers selected | 3,351 | 336 | 753 |

- **oneDNN for float32.** torch's product ran at 75 GFLOP/s on one Zen core, and oneDNN's at 163. torch
  reaches it only through a private operator, so the code falls back if that is missing. Steps without
  privacy keep torch's product, because they must replay.
- **Logits in slices of 2,048** with an online softmax stay in the cache. They matter where the
  output layer dominates. `exp` took 14% of a pythia step, and `exp2` is four times faster in float32.
- **Unfused attention** for short bfloat16 rows: the fused backward pass was 16 to 25% of a step. At 256
  tokens the two were level.
- **A LoRA layer of our own** replaces Opacus's hooks. It adds the low-rank product in place, in the
  base model's type, and writes each row's gradients into one buffer. It also handles OPT's flattened
  tokens in one pass. It was not timed by itself.
- **A sparse selection saves no time** unless it leaves out the first layers.

A whole step of 256 short notes, alternating with 0.2.0, with reading and padding included:

| Seconds | 0.2.0 | Now |
|---|---|---|
| pythia-14m, float32 | 8.8, 11.5, 9.9 | 6.8, 7.0, 8.0 |
| distilgpt2, float32 | 82.9, 79.0, 79.2 | 52.8, 56.4, 57.1 |
| distilgpt2, bfloat16 | 39.4, 38.4, 39.2 | 31.9, 28.5, 32.6 |

## What is missed

In bfloat16 the base model's products are over 60% of a step, and all three contenders call the same
kernels. Opacus is then only a third slower than PEFT, so twice Opacus would need a step a third faster
than PEFT while it computes half as many tokens again. Short notes in distilgpt2 also miss 90% of PEFT.

The first comparison flattered the private step: 2.5 times PEFT on pythia-14m's short notes. The peers
were paying page faults for their logits. With a worker's allocator settings it is 1.6.

Every attempt to get a GPU failed. Its constants (the cost of a pass, the largest micro-batch and the
slice of logits) are estimates. The shapes are fixed, so CUDA graphs are the next thing to try.

## Why long bfloat16 runs grew to 7 GB

oneDNN and torch each cache 1,024 kernels by shape, and 0.2.0 gave nearly every micro-batch a new
shape. The earlier test saw only the caches' own half gigabyte. The rest is fragmentation: small cache
entries outlive the large activations between which they were allocated, so the heap cannot shrink.
distilgpt2, with notes of 100 to 1,000 characters, in MB:

| | Step 1 | 16 | 32 | 64 | 100 |
|---|---|---|---|---|---|
| 0.2.0, resident | 1,253 | 2,568 | 3,615 | 4,512 | 5,178 |
| of which free in the heap | 508 | 1,300 | 2,346 | 3,241 | 3,908 |
| Caches of 64, shapes that follow the sample | | | 1,326 | 1,268 | |
| Caches of 64, fixed shapes | | 1,376 | 1,318 | | |

With its caches off, 0.2.0 stayed at 550 MB on pythia-14m, against 1,670 MB with them after 50 steps.
Fixed shapes alone would not do, because a site's plan changes from visit to visit.
