# CPU time in the simulator

## Problem

Work took no simulated time, apart from a flat delay for each callback. So no simulation showed [the overload of 2,000 real nodes](separate-machines.md#a-second-question),
in which the acceptors' own replies became too late.

## Options

| Option | |
|---|---|
| Charge the measured CPU time of each callback | Not built. A seed would no longer replay, and the arithmetic of a scaled adapter is mostly overhead |
| A table of costs by function name | Not built. It goes wrong silently when a job is renamed or split |
| **Fixed costs by kind, and by the size of a job's data** | `testbed/simulator/cpu.py` |

A process has an event loop and three threads, which share 1.3 cores, or fewer if it is starved. A frame leaves when the work before it has ended.
A job costs by the encoded bytes and the weights among its arguments and its result.

## Fit

Milliseconds for each update at an acceptor. The costs were fitted to the [real run](where-the-time-goes.md#the-acceptors), which includes its tracer, so this is no independent check.

| | 600 real nodes | 120 simulated sites, depth 80 |
|---|---|---|
| Frames, handlers and the rest of the loop | 5.7 | 4.8 |
| Polls | 3.1 | 2.8 |
| Disk thread | 1.9 | 1.4 |
| Compute jobs | 9.0 | 8.7 |

## Limits

- Faster code changes no cost. Only fewer or smaller frames, polls and jobs do.
- Every message costs the same, although a list of advertisements or ledger rows takes far longer than a vote.
- Simulated links never time out for a lack of CPU time, and trainers keep their speed.
