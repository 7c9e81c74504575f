# The baseline

**Commit `a6e2104`** is the baseline. It is the first commit at which the demo, `small-faults.json`,
the 600-site scenarios, the bit-exact replay test and the marker test all worked.

Two things qualify it.

- It is not a naive baseline. Prefetch, pipelined commits and grid diffs shape the protocol, so they
  were there from the start. [critical-path.md](critical-path.md) measures them by switching them off.
- It met the 48 GB limit in the short runs by which it was chosen, but took 59.8 GB in the full
  900 s of `consortium-faults.json`, which was run later. Commit `cb81a68` fixed that
  ([node-footprint.md](node-footprint.md)). It also had bugs that later checks found: see
  [simulator.md](simulator.md), [promise-check.md](promise-check.md) and
  [failure-detection.md](failure-detection.md).

## Baseline against later commits

The two commits alternated three times on an otherwise idle 32-core AMD EPYC machine, at 3% to 30%
host CPU. Runs were shortened to fit. Every run is listed, and none had a violation.

| Scenario, time | Figure | `a6e2104` | Later | Later commit |
|---|---|---|---|---|
| `consortium`, 140 s | Share of the ceiling, % | 79.6, 81.1, 81.8 | 80.4, 82.5, 81.1 | `f3fc95a` |
| | Memory, GB | 37.7, 38.5, 38.4 | 21.7, 21.1, 21.7 | |
| `consortium-tiny`, 60 s | Share of the ceiling, % | 69.7, 70.4, 71.7 | 68.4, 68.9, 69.0 | `6e666af` |
| | Read p99, ms | 181, 205, 179 | 115, 116, 118 | |
| `loopback-1mb`, 15 s | Median overhead, ms | 9.7, 6.7, 7.0 | 6.0, 7.0, 6.2 | `6e666af` |
| `loopback-16mb`, 15 s | Median overhead, ms | 46.4, 34.9, 31.4 | 31.5, 32.3, 28.8 | `6e666af` |

Throughput has not improved on the baseline. It is level on `consortium` and 1.5 points lower on
`consortium-tiny`, the price of the shorter regional runs that stop forgetting.

## Baseline against release 0.6.0

    parallax bench scenarios/consortium.json --duration-s 45 --output results    # 0.6.0: --lookahead-depth 0

The baseline lacks the private scenarios, so this is the 600-site one without privacy. The commits alternated on the same type of machine.
The runs are short, so the start of the walk weighs heavily, and they publish no version. All reads were answered, and no run had a violation.

| | `a6e2104` | `392e7b6a`, depth 0 |
|---|---|---|
| Wait for the host's CPUs, s | 1, 1, 0 | 11, 19, 36 |
| Share of the ceiling, % | 83.3, 82.2, 83.3 | 75.6, 81.1, 81.1 |
| Mean overhead per handoff, ms | 113, 119, 102 | 131, 117, 114 |
| Median overhead, as reported, ms | 77, 81, 64 | 501, 465, 524 |
| Links per update | 1.3, 1.1, 1.1 | 2.2, 2.2, 2.2 |
| Bytes per update, MB | 20.0, 21.8, 20.2 | 15.6, 16.3, 16.2 |
| Read p99, s | 0.20, 0.20, 0.20 | 0.62, 0.64, 0.64 |
| Cores in use | 5.0, 5.3, 5.3 | 8.9, 9.0, 9.1 |
| Memory, GB | 24, 24, 24 | 25, 26, 27 |

At depth 0 the release is slower than the baseline, and takes more CPU time and fewer bytes. Its gain in rate comes from lookahead alone.
Its reported median overhead is four times its mean, which was not examined. The share of the ceiling agrees with the mean.

## The baseline's fault scenarios

One full run each, on a shared machine.

| Scenario | Share of the ceiling | Longest stall | Violations | Host CPU |
|---|---|---|---|---|
| `small-faults` | 65.7% | 3.2 s | 0 | 74% |
| `consortium-faults` | 77.3%; 73.5% over its complete round | 23.8 s | 0 | 85% |

An intermediate commit, `638a2ba`, stalled for 123 s on `consortium-faults.json` and reached 60.6%
over its complete round. A new holder waited for weights without end and kept repeating its
proposal, until the next partition replaced it. The symptom matches the self-cancelling fetch that
`580000f` fixed; the wait also has an absolute limit now.
