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

## Figures of release 0.2.0

Measured on a shared 32 vCPU AMD EPYC machine.

### No regeneration without a fault

    python benchmarks/false_suspicion.py results CASE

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

    python benchmarks/soak.py results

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
