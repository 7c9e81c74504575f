# Refusing reads beyond capacity

## Problem

A fault run offered a node with a 64 MB adapter 27 reads a second, and it answered 3 of 16,491.
`benchmarks/serving/overload.py` reproduces this. The node admitted everything up to 256 completions
a key. With one key, a read reached the worker just before its client gave up. With 500 keys, all
reads shared the worker and none finished. Closed-loop benchmarks had hidden it, because their
analysts slow down with the node.

## Options

Only the last was built.

- **A fixed limit on running completions.** The right one is about 12 for this adapter, and the 0.5 MB
  adapter serves 50 closed-loop analysts in 0.2 s. No constant suits both.
- **The age of the oldest waiting request,** as in CoDel. It lags: at eight times the capacity, 2 s of
  arrivals are 16 s of work. With many keys, requests also start early and then run slowly.
- **A limit on predicted latency.** It would refuse a second long answer, which batching makes nearly free.
- **Little's law on measured throughput.** The limit is the target latency times the queries finished
  per busy second, where a query is 16 tokens. Tokens of cancelled requests count, so the estimate
  survives timeouts. A key below its equal share is admitted, so one key cannot lock others out.

## Results

Three sites on a shared 32-core machine, one inference thread, 45 s, a timeout of 10 s, three runs of
each version in turn (the first pair overlapped). 1,247 reads were offered with 1 key, 1,185 with 500.

| | keys | answered | timed out | refused | p50 of answers |
|---|---|---|---|---|---|
| 0.3.0 | 1 | 10, 10, 8 | 1,101, 1,101, 1,103 | 136 each | 9.0-9.8 s |
| 0.3.0 | 500 | 10, 23, 10 | 1,175, 1,162, 1,175 | 0 | 4.4-8.1 s |
| target 4 s | 1 | 141, 144, 145 | 0 | 1,106, 1,103, 1,102 | 4.1-4.4 s |
| target 4 s | 500 | 135, 190, 170 | 0 | 1,050, 995, 1,015 | 4.1-4.6 s |
| target 8 s, one run | 1 | 205 | 21 | 1,021 | 7.4 s |

Refusals took 2 ms, and at most 38 ms at p99. Capacity is not one number: a longer target makes
larger batches, and gave 40% more answers, but some then passed the timeout. Adding rows to a running
batch should recover part of that, and was not tried.

Without overload nothing was refused: 233 reads a second from 50 analysts at one site, and 107 from
500 analysts at six sites, with the 0.5 MB adapter.

Requests that are already admitted are not refused later, so a sudden fall in capacity delays them.

## Readiness

`/readyz` only resolved a version, so it was 200 with a wrong `model_directory`. A ping would miss a
worker that answers but cannot generate. The probe now generates one token if no query has for 5 s.
It judges by the time without any token, not by its own latency, so an overloaded node stays ready.
On real nodes, a wrong directory gave 503, and a stopped worker gave 503 after 10.6 s and 200 one second
after it continued. The cost is that a probed node keeps its forked worker and the version's weights.
