# Bulk jobs

## Problem

A job of 1,000 prompts from 32 threads of the OpenAI client lost 968 on a small node. [Admission](overload.md) refused at once
whatever exceeded its limit, which can be four. The client retries twice, a second apart, so a thread lost a prompt every two seconds.

## Options

| Option | Result |
|---|---|
| A longer `Retry-After` | Three attempts still lose a race among 32 threads, and the client ignores values above a minute |
| Admitting everything | The collapse that admission was built against |
| Waiting only if a header states the client's timeout | Safe for all others, but helps only one vendor's client |
| Serving the newest request first once clients time out | Keeps the throughput, but clients time out instead of failing over |
| Refusing the queue at the first abandoned request | Interrupting one job would fail another of the same key |
| **A queue for each key, which is suspended while that key's clients keep timing out** | Chosen |

Only the last was built. A request waits only behind its own key, so the shares of other keys are decided as before.

On a real node with SmolLM2-135M-Instruct on one thread, the same job lost no prompt, in 456 s. A second key that asked each second lost
none either, and waited 0.7 s at the median and 3.5 s at most.

## What waiting costs

Measured with SmolLM2-135M-Instruct on one thread, and one key that offers 12 queries a second for 40 s with a timeout of 10 s. One run each.

| | Answered | Refused | Timed out |
|---|---|---|---|
| `Prefer: wait=0`, the earlier behavior | 45 | 440 | 0 |
| Waiting | 30 | 400 | 55 |

The node needs about 13 s to see that the clients give up. The project's client avoids that when it has several URLs.

## Batch size

The limit keeps a query within 4 s, which here is about six rows in up to four batches. A waiting request gains nothing from that, so a key that is alone may run 32.
Seconds for each 16-token answer, with 32 threads and a second key that asks each second, in turn:

| | Seconds an answer | The other key's median | Its worst |
|---|---|---|---|
| Within the limit | 0.49, 0.61, 0.66 | 0.58 to 0.63 s | 2.1 s |
| Up to 32 | 0.41, 0.57, 0.38 | 0.59 to 0.70 s | 1.7 s |

Without the second key, one run took 0.27 s.

## Beside llama.cpp

The figures are in the [analyst guide](../docs/analyst-guide.md#performance). The expected gap was not there, but conda-forge's
build uses only SSE3 outside its BLAS, so this says little about a native one.

The node first took 12.4 to 15.4 s on two threads, no less than on one. Other jobs kept the machine's cores busy at idle priority, and the kernel put
both of the worker's threads on one core. With a core for each it took 8.5 to 8.8 s.

On one thread, reading 2,000 tokens takes 10.4 s in steps of 147 tokens, 8.8 s in steps of 512 and 7.9 s at once. Half of it is matrix products and a quarter attention.
The step size stayed: 15% is not worth making another key wait 2.3 s for a step. What remains is reusing a prefix that prompts share, and adding rows to a running batch. Neither was built.

## The file of answers

It is the job's only state: each row has its version and a hash of its request. A separate state file could disagree with it after a crash.
Rows are written in order, so resuming is counting lines. On a real node, a job of 1,000 prompts was killed, interrupted, and had its node killed, and ended with each row once.
