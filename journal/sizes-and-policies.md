# Adapter sizes and walk policies on real nodes

The question was how the share of the ceiling depends on the adapter's size, and whether the sweep costs
learning against a random walk. These runs were made before release 0.2.0, without privacy, on virtual
machines with 8 AMD EPYC cores and 32 GiB. Rounding and loading then ran inside a visit's padding, and were
slower than in later releases.

## Adapter sizes and visit times

    python -m benchmarks.handoff.size_sweep --output output/sweep --sites 40 --duration-s 60 0.5:20

Each case has one machine to itself, and a random topology with uplinks of 20 to 1,000 Mb/s. The
bound is the share of the ceiling if every handoff took only one transfer and its path's delay. Commit f3fc95a, one
run per row; every read was answered.

| adapter | visit | sites | time, rounds | share of the ceiling | bound | overhead, mean | largest node, PSS | host CPU |
|---|---|---|---|---|---|---|---|---|
| 0.5 MB | 20 ms | 40 | 60 s, 36 | 51.6% | 64.0% | 19 ms | 32 MB | 52% |
| 0.5 MB | 200 ms | 40 | 90 s, 9 | 90.8% | 94.7% | 20 ms | 30 MB | 29% |
| 4 MB | 100 ms | 40 | 90 s, 15 | 72.4% | 81.6% | 39 ms | 118 MB | 46% |
| 16 MB | 500 ms | 40 | 180 s, 7 | 83.2% | 90.6% | 97 ms | 188 MB | 39% |
| 16 MB | 5 s | 20 | 330 s, 3 | 95.5% | 98.5% | 132 ms | 128 MB | 12% |
| 64 MB | 1 s | 20 | 200 s, 6 | 71.0% | 80.6% | 386 ms | 456 MB | 34% |
| 256 MB | 5 s | 12 | 400 s, 5 | 78.1% | 88.3% | 1.2 s | 1.3 GB | 32% |

**A 1 GB adapter works, but slowly on a CPU.** A node took up to 4.4 GB, and a site about 10 GB with
its workers, so 5 sites (`--sites 5 --rates 500 1000`, 10 s visits) ran on 5 machines through
`parallax multihost`. At commit 6d506fa they saved 25 updates in 511 s: 49% of the ceiling, against a
bound of 97%. One step took 13 s instead of 10 s, and a handoff a median of 3.4 s and a mean of 6.6 s.
Only 1 of 7 reads was answered within the 10 s timeout.

## Walk policies

    python -m benchmarks.handoff.create_scenario --sites 48 --sites-per-region 8 --adapter-mb 4 --train-ms 200 \
        --duration-s 180 --publish-interval-s 6 --requests-per-s 1 --seed 1 > 48.json
    python -m benchmarks.handoff.plot_policies measure 48.json output/sweep-1.json --policy sweep
    python -m benchmarks.handoff.plot_policies plot journal/policies.png output/*.json

![Held-out loss against wall time, and visits per site, for each policy](policies.png)

Seeds 1 to 3 at commit f3fc95a, one machine per row, at 28% to 34% host CPU. The last row is a
sweep that stays in a region for up to 12 visits instead of 6. Lines and losses are means over the seeds, and bands are their range. Visit shares
and waits are the extremes of the three runs.

| policy | updates | share of the ceiling | loss in the last quarter: mean, worst site | visits of a site / equal share | longest wait, updates |
|---|---|---|---|---|---|
| `sweep` | 585 | 83.6% | 1.27, 1.76 | 0.93 to 1.07 | 94 |
| `metropolis` | 624 | 87.2% | 1.20, 1.73 | 0 to 2.9 | 613 |
| `simple` | 638 | 86.4% | 1.21, 1.75 | 0 to 2.5 | 575 |
| `sweep`, 12 visits (a6e2104) | 603 | 86.0% | 1.24, 1.76 | 0.94 to 1.04 | 95 |

**The sweep bounds the wait; it does not learn faster here.** The random walks never relay the token,
so they save 7% to 9% more updates and reach a slightly lower mean loss, but each left some site
without any visit in a whole run.
