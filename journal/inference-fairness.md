# Fair inference between keys

## Problem

The worker ran at most four batches, in order of arrival, and read a batch's prompts in one step.
Eight requests of 32 prompts from one key held every batch, so another key's 4-token query waited
for all of them.

## Design

- Start-time fair queueing over keys, charged by the measured duration of each step. A key that was
  idle has 0.5 s of credit, so a short query runs without interruption.
- A step is one token per row, or a part of the prompts that is sized by the model's parameters.
- Only keys with a few short prompts share a batch. Otherwise a short query would pay for the rows
  of a large request.
- A key holds no more cache than remains free. Evicting caches was not built: three large keys could
  evict each other before any had read its prompt.

## Results

`benchmarks/serving/fair_inference.py`: one worker thread, the walk paused, a shared host at load 15 to 22.
Each figure is the range of three runs, and latencies are each run's median. Old (0.2.0) and new
alternated; for SmolLM2 the three pairs ran at the same time, with `--duration-s 10`.

| Seconds | Built-in, old | Built-in, new | SmolLM2-135M, old | SmolLM2-135M, new |
|---|---|---|---|---|
| Short query, idle node | 0.017-0.021 | 0.018-0.020 | 0.38-0.42 | 0.35-0.41 |
| Beside 256 long answers | 0.42-0.49 | 0.022-0.023 | over 20 | 0.44-0.65 |
| Beside 256 long prompts | 5.8-6.5 | 0.030-0.035 | over 20 | 0.73-1.02 |
| The slowest query of both | 7.0 | 0.075 | over 20 | 1.17 |
| 50 keys, 16 tokens each | 0.10-0.13 | 0.11-0.14 | 7.9-9.0 | 8.1-9.5 |
| 16 long answers alone | 0.05-0.10 | 0.06-0.09 | 6.2-8.6 | 6.4-8.0 |
| 16 long prompts alone | 0.51-0.71 | 0.50-0.63 | 19.5-23.0 | 28.8-32.5 |

The price is the last row: long prompts take about 40% more time on a CPU, because each step reads
all weights again. The slowest of the 50 keys' queries on the built-in model took 0.52 s, against
0.25 s before.

## Step size

CPU seconds for 16 prompts of 251 tokens and 16 new tokens each, on SmolLM2-135M, one run each.

| Prompt tokens per step | Total | Longest step |
|---|---|---|
| 73 | 32.5 | 0.6 |
| 73, batches four times as large | 42.2 | 0.8 |
| 147 (chosen) | 26.1 | 1.0 |
| 221 | 26.1 | 1.4 |
| 1,024 | 19.6 | 4.4 |

Larger batches were expected to win the time back in decoding, and lost more in the prompt steps.

## Charging a shared batch

| Charge to each of n keys | Result with 50 keys |
|---|---|
| 1 / n | A key that had run alone waited up to 2.2 s on the built-in model, at a median of 0.07 s |
| 1 | A key alone in a batch took half of the time: 11.4 s against 7.9 s before, on SmolLM2 |
| 1 / sqrt(n) (chosen) | The table above |
