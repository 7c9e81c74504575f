# Keeping analysts from slowing the walk

## Problem

The API shares the event loop that votes and relays. With n busy connections, one loop iteration
handled n requests, so each step of a handoff waited for all of them. About 500 requests a second to
`/metrics` halved the walk's rate. The limit on requests per key did not help: it ignored their cost,
and did not cover refusals, accepts or reads.

## Options

- **An API process.** It isolates best, but adds a process to each of 600 nodes and an RPC layer to
  every read. Not built.
- **An API thread.** The engine would wait for the interpreter lock after each system call. Not built.
- **Caching `/metrics`.** It mends one route, and invalid bodies were worse. Not built.
- **Time slices (chosen).** Accepts, 16 KiB reads, handlers, stream writes and ledger reads wait for a
  slice. One runs at a time, clients take turns, and their CPU time is limited to a share. Archives
  are shared between downloads and built within a share of their own.

## Results

`benchmarks/serving/api_load.py --duration-s 1.5` on an 8-core VM: 8 sites on loopback, 10 ms visits, privacy
off, 128 connections to one node. Old and new alternated three times. Idle rates vary by about 8%.

| Load | Slowdown, old | Slowdown, new | Requests/s, old | Requests/s, new |
|---|---|---|---|---|
| `/metrics` | 50, 58, 54% | 7, -2, 2% | 461-543 | 71-78 |
| Ledger pages* | 31, 36, 31% | 2, -8, 1% | 52-57 | 7-11 |
| Downloads, mostly refused | 19, 11, 11% | -2, 2, 4% | 14-15 served | 7-10 served |
| A new connection per request | 11, 12, 10% | 5, 0, 1% | 1,816-1,987 | 281-350 |
| Invalid bodies of 180 kB* | 72, 67%, no progress | 6, -7, -1% | 168-189 | 26-28 |
| Streamed completions (two runs) | 23, 16% | 7, 3% | 471-508 | 43-52 |

*The new figures come from three later runs that did not alternate with old ones. The first runs with
invalid bodies showed a speedup: the node worked off its backlog during the idle period.

The price is the API's peak rate. The windows are short, so they undercount it: 128 unfinished
requests are 50 a second. Another key's status request took 6 to 30 ms under every load, against up
to 1.2 s before.

One run for each share, with 50 ms visits and 32 connections. All slowdowns were near 1% or less.

| `api.max_cpu_share` | Completions/s | Streams/s | `/metrics`/s |
|---|---|---|---|
| 0.1 | 64 | 21 | 35 |
| 0.25 (chosen) | 193 | 107 | 97 |
| 0.5 | 252 | 184 | 256 |
| No limit | 218 | 224 | 655, with a slowdown of 10% |

Half a core was not chosen because a CPU trainer uses every core. Ledger pages still cost 14% with
slices alone, because the thread that writes votes decoded 200 rows at a time. It now reads 32.

## Many analysts and a 64 MB adapter

With 500 analysts and one key, 61% of the reads timed out. The suspect was the node, and the cause was
the worker: this model has 76 million weights, and one core answers 6 reads a second in batches of 50,
or 1.3 one by one. With a key per analyst, staggered requests never met in a batch. A request now waits
for up to eight steps of the batches that it could have joined.

The scheduler alone, with 90 keys, a think time of 20 s and 60 s, in three concurrent pairs:

| | Reads answered | Median | Batches running at the end |
|---|---|---|---|
| Old | 47, 28, 56 | 29-34 s | 27-44 |
| New | 175, 162, 186 | 4.7-8.0 s | 3 |

New keys that finished within their idle credit also starved running batches, so steps on credit now
advance the virtual time. By itself that cut the p99 from 13.8 to 9.6 s in one run. Advancing it at
every step failed the test of equal shares.

On 8 sites, 250 analysts with a think time of 20 s had 28 and 14 timeouts in about 486 reads before,
and none in 523 and 516 after. With 500 analysts and 5 s, 33% still time out: the busiest site is asked for several
times what its one core can answer. Refusing early would let clients fail over, but would also refuse
long batch jobs. It was not built.

## The first read after a restart

`benchmarks/serving/restart_read.py --model HuggingFaceTB/SmolLM2-135M-Instruct`, three alternating pairs.

| The read is sent | Worker starts at the first read | Worker starts with the node |
|---|---|---|
| At the start | 17.0, 13.5, 11.5 s | 17.0, 9.2, 12.4 s |
| 15 s after the start | 17.6, 14.6, 9.8 s | 1.7, 1.2, 0.7 s |

Most of what remains is importing torch, transformers and PEFT. A first measurement gave 27 s, because
the environment had no bytecode files.

## Analysts on 16 sites, release 0.3.0

`benchmarks.serving.analysts --sites 16 --duration-s 21` on one 8-core VM, with shaped links, the built-in
model and privacy off. Each analyst has a key, and asks for 16 tokens. Latencies are those of the analysts
without `min_step`.

| Adapter | Analysts, and their mean think time | Reads/s | p50 / p99 | Failed | Change in the walk's rate |
|---|---|---|---|---|---|
| 0.5 MB | 50 at one site, none | 214 | 0.22 / 0.51 s | 0 | 0% |
| 0.5 MB | 500, 5 s | 101 | 0.22 / 0.96 s | 0 | -5% |

No analyst saw an older version than before. Across four crashes of the holder, 3 of 841 reads lost their
connection. In a partition, all 750 reads with `min_step` were answered, and the minority refused all 52
without it.
