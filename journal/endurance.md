# Long runs

## The publication check met the soak

The soak of 0.3.0 did not reach its 100,000 handoffs. From step 42,197 on, the evaluators held 37
versions whose loss was about 0.25 above that of step 28,323, and after 78,000 handoffs three in a row
paused the walk. The built-in model trains without privacy at a constant rate, and does get worse on
held-out notes that late. Release 0.2.0 would have published those versions. That release's script raised the
limits instead.

The state directory stayed at 25 MB from 20,000 to 40,000 handoffs and then grew to 32 MB, although the
row count is capped. The growth began with the held versions, which records list, but that cause was not
confirmed.

With the [new check](version-evaluation.md) the soak runs with the defaults again. It saw the same slow
decline, measured against step 24,936: the first version was held at step 54,640, and from about 80,000
on many were, at +0.19 to +0.28. The decline stayed too close to the limit to pause the walk.

The whole run, as the largest value of the eight nodes:

| handoffs | RSS MB | file descriptors | state directory MB | of which `weights/` |
|---|---|---|---|---|
| 10,000 | 73.0 | 36 | 17.3 | 0.13 |
| 20,000 | 73.3 | 35 | 31.0 | 0.13 |
| 40,000 | 73.9 | 36 | 31.8 | 0.10 |
| 60,000 | 74.2 | 36 | 31.9 | 0.21 |
| 80,000 | 74.2 | 35 | 31.9 | 0.12 |
| 100,000 | 74.2 | 36 | 31.9 | 0.13 |

The ledger stops at the [retention limit](../docs/protocol.md#formats-and-retention). The workers grew from
829 to 850 MB in all between 20,000 and 100,000 handoffs. The check published 710 versions and held
147: at its constant rate the model was best at step 24,936, and later about 0.2 above that.

The soak was repeated at `9328208`, after the last changes of the check. The baseline was step 23,778, the
first held version step 52,014, and the largest rise 0.44, with no pause. A held version brings the next
one four times sooner, so 1,105 were held against 918 published.

## Recovery times of release 0.3.0

Privacy is off unless stated. The runs of 120 nodes had `--sites 120 --sites-per-region 20 --adapter-mb 16
--train-ms 500 --publish-interval-s 20`, for 330 s with seed 7. The simulated row is
`python -m benchmarks.faults.simulate_failover results --runs 4 --duration-s 100 --publish-interval-s 30`.
Times are in seconds, and each row is one run unless stated.

| setting | host CPU | kills | p50 | p99 | max | silent | p50 | p99 | max |
|---|---|---|---|---|---|---|---|---|---|
| 60 real nodes with privacy, five runs pooled | 57-61% | 370 | 0.57 | 1.12 | 1.41 | 248 | 3.14 | 3.87 | 4.08 |
| 120 real nodes on 8 cores | 61% | 69 | 0.52 | 1.07 | 1.10 | 31 | 3.11 | 5.23 | 5.83 |
| the same on a slower machine | 79% | 69 | 0.55 | 1.64 | 2.28 | 32 | 3.22 | 3.88 | 4.05 |
| 600 simulated sites of `consortium.json` | | 55 | 0.52 | 1.17 | 1.31 | 49 | 3.17 | 3.85 | 3.85 |

The checker found no violation. A p99 of so few faults rests on the worst one or two, and the tail
depends on the host's load: the busier machine missed the kill target. [Failure detection](failure-detection.md) has earlier runs.

A killed node answered a stock client 0.5 to 1.2 s after its restart (`benchmarks/serving/restart_read.py`,
the same 120 nodes, 8 restarts after 20 s each). That leaves out loading Python and the base model,
and checking the ledger, which takes about 1.2 s for each 200,000 records.

## Figures of release 0.2.0

Measured on a shared 32 vCPU AMD EPYC machine.

### No regeneration without a fault

    python -m benchmarks.faults.false_suspicion results CASE

Each case runs 16 sites for 300 s, with 500 ms visits, 40 ms round trips, readers, a version every
30 s and default timeouts. Adapters are 4 MB and links 100 Mb/s unless stated. The script exits 1 on
a regeneration attempt or a violation. At commit `b42beff`:

| case | conditions | updates | regeneration attempts | reads answered | host CPU |
|---|---|---|---|---|---|
| `slow-links` | 64 MB adapter; every link and uplink at 20 Mb/s | 121 | 0 | 100% | 47% |
| `slow-sites` | four sites 100 times slower; the deadline ends their visits at 25 s | 46 | 0 | 100% | 47% |
| `busy-host` | the whole cluster and 16 busy loops on two cores | 103 | 0 | 63% | 47% |

Inference workers run at a low priority, so many reads on the two busy cores fail.

### 100,000 handoffs

    python -m benchmarks.faults.soak results

Eight nodes train a 0.02 MB adapter without padding, answer two reads a second and publish every
2 s. `ledger_retention_slots` is 20,000. At commit `8db12ef` one run took 30 minutes with host CPU
at 52%. It had no regeneration, warning, refused read or ledger fork. Each value is the largest of
the eight nodes:

| handoffs | RSS MB | file descriptors | state directory MB | of which `weights/` |
|---|---|---|---|---|
| 10,000 | 68.6 | 33 | 12.6 | 0.09 |
| 20,000 | 68.9 | 33 | 20.8 | 0.11 |
| 40,000 | 69.2 | 33 | 20.8 | 0.11 |
| 60,000 | 69.3 | 33 | 20.9 | 0.13 |
| 80,000 | 69.4 | 33 | 20.9 | 0.12 |
| 100,000 | 69.5 | 34 | 20.9 | 0.16 |

- Disk use stops growing at the [retention limit](../docs/protocol.md#formats-and-retention).
- Descriptors range from 29 to 35, mostly with the number of running workers. Their mean was 31.9 in
  the first fifth of the run and 31.8 in the last. The script also counts them by type.
- RSS grew by 0.2 MB in the second half of the run.
