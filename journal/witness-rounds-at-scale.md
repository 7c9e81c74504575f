# Witness rounds on 600 real nodes

## Problem

Witness rounds, replacements and reservations involve every member, and the simulator charges no CPU time for
them. One start of 600 nodes on a busy machine had ended in a flood of link-state changes. The cause could be the
protocol, or the [known overload](handshake-overload.md) of a machine with few free cores.

All runs below used a virtual machine with 32 AMD EPYC vCPUs and no other load. "CPU wait" is the time that its
vCPUs together waited for their host.

## Outages

    python -m benchmarks.faults.fleet_outages results --time-scale 0.25

The schedule of `fleet-outages` is compressed to 180 s: 30 sites fail for good at 1 s, six are wiped at 23 s, all
reboot at 38 s for 10 s, 180 and a quorum lose power from 83 to 113 s, and a quorum fails for good at 143 s. The
publish interval is 30 s. The uncompressed scenario was not run. No run had a violation.

At `e3ec286`, with a sampling profiler in every tenth node:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| CPU wait | 24 s | 264 s | 66 s |
| start of the walk | 36 s | 74 s | 52 s |
| wiped site's start to trainable, worst | 2.1 s | 2.2 s | 2.1 s |
| 60% running to the first save | 24.4 s | 21.4 s | 17.8 s |
| 60% running to the first read without `min_step` | 18.0 s | 15.2 s | 11.9 s |
| gap between saves at the power loss | 10.3 s | 12.4 s | 13.6 s |
| gap at the return of those sites | 9.4 s | 11.0 s, then 10.5 s | 10.4 s |
| gap at the loss of a quorum | under 8 s | under 8 s | under 8 s |
| proposal to `saved`: median, worst | 0.97, 7.8 s | 0.84, 8.8 s | 0.65, 8.7 s |
| saved updates, published versions | 46, 1 | 43, 1 | 46, 1 |
| reads answered, those sent to stopped sites included | 83% | 82% | 84% |

Each run had three replacements, one for each lost quorum. Over 95% of the `link_down` events were closed
connections, so the flood did not recur. "Trainable" is what the site advertises: a run has too few visits to
reach a given site.

The engine of 0.5.0 (`cbe3481`) ran only the first 25 s of the uncompressed scenario. It started after 56 and 44 s,
and saved 0.12 and 0.14 s after a proposal. A third run, with 642 s of CPU wait, had not started after 130 s.

The host is at 90 to 100% for 40 s after the reboot. Polling the engine took 26 to 31% of the nodes' samples. Two
parts of it repeat at every site after each change of the view, and were left unchanged: the poll of evaluations,
which ranks all members (5 to 6%), and the test of whether a replacement is needed (4 to 7%).

## Outages under the default depth

Until `40e23c2b` the benchmark ran at depth 0 whatever the default was, so a fleet's reboot under `auto` was first seen on the final engine.
[The manual](../docs/benchmarks.md#600-sites-with-outages) has both runs. **The first save came 42 s after 60% of the members ran again, and the target is 30 s.**

| Seconds after 60% ran | |
|---|---|
| 7 | The last node has started |
| 10 | The committee is replaced, as at depth 0 |
| 14 to 25 | 34 fetches time out, and 96 links are declared silent. The host is 97% busy |
| 11 to 38 | Ten membership records replace acceptors that have no fault |
| 15 | The first early visit begins |
| 30 | The first trainer starts to compute |
| 39, 42 | The first update is proposed, and saved |

So the witness rule is not the delay. All 570 sites rejoin and evaluate a version on the same 32 cores, and the acceptors' late replies count as slowness.
That each change of acceptors then delays the checkpoints is likely, and was not shown. On 24 machines, a power loss of all stalled saves for
[39 and 56 s](separate-machines.md), the outage and the restart included. Nothing was changed, because the engine was already final.
[A later analysis](reboot-of-all-sites.md) found that those records replaced nobody, and that the evaluations were needless.

## Cost without faults

    parallax bench scenarios/consortium-private.json --duration-s 135 --output results

Release 0.5.0 and `dbf2b84` ran alternately, without a violation. Each cell lists the runs in order.

| | 0.5.0 | `dbf2b84` |
|---|---|---|
| CPU wait, s | 2, 324, 193 | 12, 33, 24 |
| start of the walk, s | 53, 65, 60 | 38, 49, 54 |
| share of the ceiling, % | 89.6, 88.1, 88.9 | 88.9, 87.8, 87.0 |
| proposal to `saved`, median, s | 0.14, 0.15, 0.16 | 1.07, 1.11, 1.11 |
| the same, worst, s | 0.41, 1.44, 0.71 | 2.28, 2.44, 2.37 |
| time between proposals less the visit, median, ms | 47, 59, 57 | 51, 50, 47 |
| `overhead_ms_mean` | 55, 70, 64 | 61, 73, 67 |
| `overhead_ms_p50` | 47, 53, 55 | 91, 86, 106 |
| bytes per update, MB | 16.3, 16.0, 15.7 | 13.6, 16.4, 15.1 |
| read p99, ms | 773, 1,000, 967 | 341, 660, 488 |
| median node, % of a core | 1.09, 1.21, 1.33 | 1.37, 1.49, 1.38 |

- The share counts only saved updates, so a save that comes 1 s later costs 0.7 points of a 135 s run. That is most
  of the difference of 1.1 points. The time between proposals did not grow.
- `overhead_ms_p50` is computed from the times of saves, which now come in batches. It no longer describes a handoff.
- Each run ended while its first version was spreading, which moves the bytes and the read latency. With the
  unequal CPU wait, neither difference counts as a gain.
