# The built-in model

## Problem

Tests and scenarios need a real architecture with an adapter of any size from 0.05 MB to 1 GB,
without a download, whose visit fits in as little as 20 ms on one core.

## Shape

A Llama with LoRA on all seven projections, a byte-level tokenizer, and base weights from a BLAKE3
stream. A table gives rank, hidden size and depth, and the MLP width sets the exact adapter size.
With a wide MLP the base model has about `hidden_size / rank` times the adapter's parameters, so
rank is what makes a large adapter cheap. At 0.5 MB, rank 16 took 14.8 ms for the gradient of 128
tokens and rank 32 took 10.2 ms.

The head is frozen. With the usual deviation of 0.02 no logit could exceed 2.6, so it is drawn
with a deviation of `1.5 / sqrt(hidden_size)`.

## Cost model

The first model of a step, 2 ms a layer plus 70 GFLOP/s, came from a warm loop, and real visits
took twice as long: 45 ms against 25 ms at 0.5 MB. Copy-on-write faults after the fork were the
first suspect, but a visit had fewer than 250 faults after the warm-up, and an unforked process was
as slow. A plain Python loop also took 33 ms on a core that had been idle and 16 ms on the core it
was already running on. On this virtual machine a core that has just woken up runs at about half
speed, and a trainer always starts that way. The model is now 5 ms a layer plus 30 GFLOP/s, and
fills at most 70% of the visit.

| adapter | visit | steps x notes x tokens |
|---|---|---|
| 0.5 MB | 20 ms | 1 x 1 x 32 |
| 0.5 MB | 40 ms | 1 x 1 x 128 |
| 1 MB | 100 ms | 2 x 1 x 128 |
| 16 MB | 250 ms | 1 x 1 x 64 |
| 16 MB | 500 ms | 1 x 1 x 128 |

A one-step visit cannot be cut short, so a site whose padded step exceeds the deadline skips.

bfloat16 matrix products ran at 297 GFLOP/s against 68 for float32. The base stays float32, because
CPUs without bfloat16 instructions would be much slower and the cost model would not hold.

With 1 MB and 100 ms visits, held-out loss fell to 2.04, 1.37, 1.10 and 0.91 per byte after 100,
200, 300 and 400 updates. Completions then have the notes' phrases and some misspelled words.
