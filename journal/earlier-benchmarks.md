# Benchmarks at depth 0 before release 0.6.0

These series stood in [the manual](../docs/benchmarks.md), which describes the method. No run had a violation.
Unless stated, figures are from three runs of commit `3220270` on an otherwise idle virtual machine with 32 AMD EPYC
vCPUs, and a single figure is their median. Only the first two sections have witness rounds, and the third precedes the
[fixes of release 0.5.0](cost-of-the-fixes.md).

## 600 sites, shortly before release 0.6.0

`consortium-private` with `--duration-s 170`, which is less than one round. The two commits ran alternately, and a cell lists the runs in order.
The first two runs of each waited much longer for the host's CPUs. Those of 0.5.0 were stopped before their check ended, so they lack some figures.

| | Release 0.5.0 | `d79f1dc8` |
|---|---|---|
| **Share of the ceiling, %** | 88.2, 88.8, 90.3 | **87.4, 89.1, 89.7** |
| Mean overhead per handoff, ms | -, -, 60 | 73, 61, 57 |
| MB on all links per update | -, -, 20.2 | 18.7, 17.9, 17.6 |
| Core-seconds per update | 9.6, 9.7, 9.0 | 8.8, 8.4, 7.1 |
| Reads answered, % | -, -, 100 | 99.1, 100, 99.3 |
| Read p99, s | -, -, 0.67 | 0.62, 0.48, 0.39 |
| Median node, % of a core | -, -, 1.1 | 1.2, 1.2, 1.0 |

The likely cause of the refused reads was fixed afterwards, and this series was not repeated.

## 600 sites with witness rounds

`consortium-private` with the default route and `--duration-s 135`, which is less than one round.
The two commits ran alternately. Ranges are in parentheses.

| | Release 0.5.0 | `dbf2b84` |
|---|---|---|
| **Share of the ceiling** | 88.9% (88.1 to 89.6) | **87.8%** (87.0 to 88.9) |
| From proposal to `saved`: median, worst | 0.15 s, 1.4 s | 1.1 s, 2.4 s |
| Bytes on all links per update | 16.0 MB (15.7 to 16.3) | 15.1 MB (13.6 to 16.4) |
| Reads answered, p99 | all, 0.97 s (0.77 to 1.0) | all, 0.49 s (0.34 to 0.66) |
| Median node: share of a core | 1.2% (1.1 to 1.3) | 1.4% (1.4 to 1.5) |

Two runs of 0.5.0 waited much longer for the host's CPUs, so the reads show no gain.

## 600 sites

| | `consortium-private`, `skewed` | `consortium-tiny` |
|---|---|---|
| Adapter, visit, privacy | 16 MB, 500 ms, on | 0.5 MB, 40 ms, off |
| `--duration-s`, versions published | 430, 3 | 52, 0 |
| **Share of the ceiling, first complete round** | **89.9%, 90.4%, 90.3%** | **63.7%, 66.8%, 67.8%** |
| Saved updates per hour | 5,300 | 49,000 |
| Overhead per handoff: median, mean | 60, 63 ms | 20, 23 ms |
| Links per update | 3.2 | 1.6 |
| Diff, bytes on all links per update | 148 kB, 17.1 MB | 14 kB, 1.4 MB |
| A version reaches all sites, worst | 27 s | |
| Reads answered, p99 | all, 217 ms | all, 157 ms |
| Memory of all processes, cores used | 25 GB, 6.8 | 19 GB, 8.7 |
| Idle node: share of a core, PSS | 0.7%, 28 MB | 0.9%, 25 MB |

The links alone take 45 ms a handoff under `skewed`. That route changes region most often in its first
round, so later rounds have shorter handoffs ([walk.md](../docs/walk.md#measured-routes)). The virtual machine
waited most for its host's CPUs during the first run.

Two cases were last measured at commit `bf4e664`, which lacks the staggered download of versions. Each is
one complete round with `parallax multihost`, on three machines with 8 cores each.

| | Share of the ceiling | Overhead: median, mean | Held-out loss: start, end |
|---|---|---|---|
| `consortium-private`, default route | 90.2% | 41, 51 ms | 6.55, 6.55 |
| `consortium`: no privacy, 457 kB diffs | 84.3% | 74, 103 ms | 6.55, 1.47 |

## 600 sites with 15 faults, at depth 0

`consortium-private-faults` with `skewed`, commit `746e729`: one run of 900 s and two complete rounds, on
another machine of the same type, at 40% host CPU.

| | |
|---|---|
| **Share of the ceiling, complete rounds** | **88.2%** |
| Overhead per handoff: median, mean | 54, 73 ms |
| Regenerations | 13 |
| Stall after one kill: median, worst of 8 | 0.7 s, 2.3 s |
| Longest stall after any other fault | 3.4 s |
| Longest wait of a site: updates, hops | 1,195, 3,564 |
| A version reaches all sites, worst | 32 s |
| Reads answered: stock, with `min_step` | 99.1%, all |
| Read latency, p99 | 293 ms |

During a partition, a cut-off region refuses reads without `min_step`.

With the fixes of 0.5.0, at commit `4f67af7`, one such run on an otherwise idle machine with 32 cores reached **88.6%** of the ceiling
without a violation. The median and mean overhead were 55 and 72 ms. It answered 98.8% of the reads, with a p99 of 399 ms.

## Release 0.6.0 under faults

This runs `fleet-outages` for 720 s. Thirty sites stay down, and no operator acts. Each column is one run of the engine of `392e7b6a`,
on 32 Intel Xeon cores that other work shared. Neither had a violation.

| | Depth 0 | Default (`auto`) |
|---|---|---|
| Share of the ceiling, outages included | 88% | 2,660% |
| Six sites are wiped: from start to trainable | 3.3 s | 3.1 s |
| All sites reboot: first save after 60% run again | 26 s | 42 s |
| The same for a read without `min_step` | 12 s | 11 s |
| A quorum loses power with 180 sites, or is lost for good: longest time between saves | 12 s | 13 s |
| Reads answered, outages included | 91.6% | 91.8% |

The restart of all nodes saturates the cores. [The journal](witness-rounds-at-scale.md) has every run.

`consortium-private-faults`: one run of 900 s with default settings at `d79f1dc8`, on the same machine, had no violation.

| | |
|---|---|
| Share of the ceiling | 901% |
| Stall after one kill: median, worst of 8 | 2.8 s, 3.7 s |
| Longest stall after any other fault | 6.2 s |
| Longest wait of a site: updates, hops | 1,589, 2,017 |
| Charged visits that were dropped | 0.8% |
| Reads answered; p99 | 99.4%; 2.0 s |
