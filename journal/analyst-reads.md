# Monotonic reads for stock clients, and what a read costs

## Problem

An OpenAI client sends no step and may change site, yet must never see an older version. The
quorum check that ensures this takes a round trip to the acceptors, and inference competes with the
walk for cores.

## Decisions

- **Generate during the check.** Inference starts on the newest local version. Chunks are held
  until the quorum confirms that version, and discarded if it confirms another. With 50 analysts at
  one site, reads with and without the check had the same median (263 and 259 ms). The sequential
  design was not built.
- **One floating model name.** Clients send back what `/v1/models` lists, so it lists only
  `parallax`. Treating a listed name with a step as `min_step` was rejected: a client that cached
  the name could then go backwards by changing site. `parallax@STEP` pins, and other names are
  refused, so that a mistyped pin cannot silently float.
- **The client rechecks after the answer.** Another process of the same user may have seen a newer
  step during the request; the client then asks again. The step is in SQLite, which replaced a
  first draft with a lock file and an atomic rename.

## Measurements

All on 32 vCPU AMD EPYC that other jobs kept 75 to 100% busy. No run had an idle machine.

`benchmarks/serving/analysts.py`, every run at 40 sites.

| Run | Host | 50 analysts: p99, slowdown | 500 analysts: p99, slowdown | Failures across crashes |
|---|---|---|---|---|
| 1, 21 s | load average up to 278 | 1,017 ms, 9% | 12,366 ms, 33% | 8 of 652, causes not recorded |
| 2, nice 10 | 90-100% | 623 ms, 0% | 4,110 ms, 35% | 1 of 1,130 |
| 3, nice 19 | 98% | 2,750 ms, 19% | stopped after 120 s | not run |
| 4, nice 19 | 92-96% | 2,729 ms, 16% | 1,596 ms, 37% | 0 of 1,226 |

Inference workers lower their priority by 10, which has no effect under `nice -n 19`. In one 8 s
sample on 8 sites in which the worker had a whole core, 50 analysts got 210 reads/s with p99 391 ms.
They form two batches that alternate, so a read waits for one batch and runs in the next.

The first guess for the slowdown with 500 analysts was inference alone: 4 cores, or 43 ms a read,
because requests spread over 40 sites rarely share a batch. Repeating the load with one-token
completions showed a second cost (three alternating 10 s samples, about 100 reads/s):

| Readers | Node CPU, all sites | Updates/s |
|---|---|---|
| none | 1.08, 0.99, 1.15 cores | 7.35, 6.66, 7.98 |
| all with `min_step` | 1.22, 1.13, 1.29 | 6.32, 6.49, 7.66 |
| none with `min_step` | 1.83, 1.99, 2.13 | 5.47, 6.65, 7.15 |

A local read costs the nodes 1.4 ms, and a confirmed one 9 ms: seven replies, each with the
acceptor's whole accepted chain, cross several relays. Replying with only the fields that the check
needs, when the reader's certificate is current, has not been tried.

CPU milliseconds for one batch of 16 tokens, median of 7 alternating runs:

| LoRA layers | 0.5 MB, 1 row | 25 rows | 16 MB, 1 row | 25 rows |
|---|---|---|---|---|
| PEFT's | 54 | 98 | 193 | 698 |
| the same products without PEFT's wrappers | 39 | 85 | 175 | 616 |
| merged into the base weights (decoding only) | 33 | 69 | 123 | 426 |

Neither alternative is shipped. Merging needs a second copy of the base weights, rounds a bfloat16
base, and must be redone whenever a pinned read alternates with the newest version.

A 64 MB download stalled the node's event loop for 26 to 29 ms. The suspect was safetensors holding
the interpreter lock, but it stalled the loop for under 3 ms on 256 MB. Closing the temporary
archive in a thread brought the longest stall to 9 to 12 ms.

## On a saturated host

Two runs of `benchmarks/serving/analysts.py` at 90% to 100% host CPU missed the latency and slowdown targets.
The same benchmark met them at 50% to 60%, with no change to the read path: p99 302 ms for 50
analysts and 169 ms for 500, slowdowns under 1%, and 1 failed read of 1,354 across six crashes.

| Experiment | Target | `nice -n 10` | `nice -n 19` |
|---|---|---|---|
| 50 analysts at one site, no think time: p50 / p99 | p99 under 500 ms | 263 / 623 ms | 325 / 2,729 ms |
| Their effect on the walk's rate | under 5% | 0% | -16% |
| 500 analysts at all sites, about 90 reads/s: p50 / p99 | | 650 / 4,110 ms | 437 / 1,596 ms |
| Their effect on the walk's rate | under 5% | -35% | -37% |
| Failed reads in both, across version swaps | 0 | 0 of 8,208 | 0 of 6,969 |
| Failed reads at live sites, six holder crashes | under 1% | 1 of 1,130 | 0 of 1,226 |
| Failed reads with `min_step`, both sides of a partition | 0 | 0 of 704 | 0 of 902 |
| Reads older than the analyst's previous one | 0 | 0 | 0 |
