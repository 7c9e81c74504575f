# Training and inference workers

## Problem

The node must never wait for torch. 600 nodes must fit on one machine, and whatever a visit spends
outside training is handoff overhead.

## Processes

A node spawns one persistent trainer, and an inference worker at the first request. With a fork
server it holds a worker only around its use. The server loads the model, runs one training step
and one generation, and freezes the garbage collector before it forks. One server started and
released 37 to 78 workers a second, depending on the host's load. A node forks one probe worker at
startup, so that bad notes or another model show before its first visit.

A worker's output is discarded, and a library's exception is reported by type and location only,
since either could quote a note. After any exception that is not the project's own, including out
of memory, the trainer is replaced with backoff: some CUDA errors leave the context unusable, and
the site is not offered the token meanwhile.

## Handoff overhead

Weights pass through one memfd mapping, and messages over a Unix socket. The preparation forks the
worker, tokenizes the batches, touches the pages of the shared memory and of the result, and runs a
step on constant text. That step takes the copy-on-write faults: about 3,650 in the first visit of
a forked 0.5 MB worker, against 220 in the second. At 16 MB a preparation only 0.3 s ahead was
still running when the visit came, and added 150 ms; with 1 s it added nothing.

Median milliseconds outside `train_s`, on a host with a load average of 35, before outliers were
clamped (`weight-codec.md`):

| part | 0.5 MB | 16 MB |
|---|---|---|
| copy into shared memory, send | 0.4 | 1.6 |
| two process wake-ups, the worker's copy of the result | 0.9 | 2.2 |
| copy out of shared memory | 0.1 | 1.5 |
| hash | 0.1 | 1.8 |
| encode | 0.5 | 7.5 |
| return to the caller | 0.1 | 0.4 |

The targets were 1.5 ms at 1 MB and 12 ms at 16 MB; `docs/models.md` has the current figures.
Encoding during the padding would hide most of this, but a real GPU has no result before its last
step ends, so it is not done.

## Held-out loss

It is measured on the parent's weights, which the site's own notes have not just biased. If the
padding has room it is measured there. Otherwise it runs after the reply and is reported at the
site's next visit. The worker first sleeps for 10 ms, on the guess that the kernel wakes the node
on the worker's CPU; the overhead at 1 MB went from 4.6 to 3.1 ms, but the workload and the host's
load changed too.

## Inference

Continuous batching would need surgery on each architecture's cache. Requests of one version are
instead padded into a static batch, and finished rows are dropped. A request that has waited 200 ms
starts another batch, and up to four batches take turns token by token, so a long completion does
not block short ones. The worker keeps the integer weights of every version in use and reloads the
adapter when it changes batch, so an answer never mixes versions.

transformers renamed `past_key_values` to `cache` within version 5. The first version passed only
arguments that the model's signature names, and so never passed the cache. The name now comes
from the signature.

## Two workers on the same cores

Both workers default to one thread per core, and OpenMP threads spin for 300,000 iterations at each
barrier. In a trial of eight nodes on five cores, visits missed their deadline and a query timed out.
distilgpt2 on 8 cores, three runs each, with `GOMP_SPINCOUNT` varied; a query is two tokens:

| Spin count: trainer, inference | Training step, s | Query during training, s |
|---|---|---|
| 300,000, no inference | 0.52, 0.52, 0.80 | |
| 10,000, no inference | 0.70, 0.97, 1.42 | |
| 300,000 and 300,000 | 0.83, 0.95, 1.34 | 9.0, 9.5, 9.6 |
| **300,000 and 1,000** | 0.72, 0.93, 1.67 | 0.20, 0.20, 0.34 |

The first idea, 1,000 for both, lets two trainers share cores (1.9 s a visit, where the default did
not finish three visits in 100 s), but slows a trainer that is alone from 0.56 s to 1.34 s. Inference
alone went only from 0.60 s to 0.63 s for 16 tokens. So only inference spins less, and several nodes
on one machine still need `thread_count`.

`consortium init` has the same problem. With pythia-14m on 32 cores, half of them busy, it took 97 s
and 31 CPU-minutes with the default, and 23 s with a spin count of 1,000 (one run each). It now uses
1,000.
