# Where the acceptors are

## Problem

Every diff goes to seven acceptors, and five must answer. Acceptors on the token's route get the
diff anyway, for prefetching. But the route is local, so one regional outage can take the quorum.

## Options

Both run in the simulator on the 600 sites of `consortium.json`, with `benchmarks/faults/simulate_outages.py`.
The figures and commands are [below](#figures-for-release-020).

- `spread`: well-connected sites in different regions, the oldest replaced every 64 slots. It resumed
  after all 40 cuts and all 6 losses of the holder's region, in 3.6 to 4.3 s.
- `route`: the next seven sites on the route, replaced every 4 slots. It resumed after 1 of 10 cuts
  and 1 of 6 losses, and once a single copy of the last saved update survived.

The guess was that `route` would be faster, since its replication is nearly free. It sent 25% fewer
bytes with 440 kB diffs and 16% fewer with 14 kB diffs, but reached 69% of the ceiling against 86%
with the large ones, and the same 77% with the small ones (one round each). The likely cause, which
was not isolated: a quarter of the route's sites have links of 50 Mb/s or less, and as acceptors they
need the weights sooner and more urgently than a prefetching site does.

`route` also exposed a fault in the ledger's replication; see [the simulator entry](simulator.md).

## Choice

`spread` is the default: it is safer and no slower. `route` stays for consortia that pay for traffic
and have a single region, where spreading protects nothing.

Two details: the rotation skips an acceptor that is the only site of its region,
if replacing it would put three in another; and a committee that an outage crowded into three regions
is rebalanced after 8 slots instead of waiting up to seven rotations.

## Figures for release 0.2.0

These use the 600 sites and links of `scenarios/consortium.json`. Times are simulated, with no readers,
no publication and almost no CPU time, so the shares of the ceiling only compare the placements. A cut
or loss hits the 100 sites of the holder's region.

| | `spread` | `route` |
|---|---|---|
| Cuts of 15 s after which the large side resumed within 10 s | 40 of 40 | 1 of 10 |
| Time from the cut to the next save | 3.6 to 4.3 s | |
| New epochs, candidates and commits on the small side, in every cut | 1, 1, 0 | up to 1, 2, 3 |
| Permanent losses after which the walk resumed | 6 of 6 | 1 of 6 |
| Fewest surviving copies of the last saved update | 5 | 1 |
| Share of the ceiling and bytes on all links per update, 440 kB diffs | 86%, 18.6 MB | 69%, 14.0 MB |
| The same on `consortium-tiny.json`, 14 kB diffs | 77%, 1.3 MB | 77%, 1.1 MB |

```sh
python -m benchmarks.faults.simulate_outages cut scenarios/consortium.json --runs 2 --cuts 20
python -m benchmarks.faults.simulate_outages loss scenarios/consortium.json --runs 6
python -m benchmarks.faults.simulate_outages throughput scenarios/consortium.json --runs 1 --parameters 2200000
python -m benchmarks.faults.simulate_outages throughput scenarios/consortium-tiny.json --runs 1 --parameters 68000
```

Add `--placement route` for the second column, whose cuts used `--runs 1 --cuts 10`.
