# Where the acceptors are

## Problem

Every diff goes to seven acceptors, and five must answer. Acceptors on the token's route get the
diff anyway, for prefetching. But the route is local, so one regional outage can take the quorum.

## Options

Both run in the simulator on the 600 sites of `consortium.json`, with `benchmarks/simulate_outages.py`.
The figures and commands are in [the verification page](../docs/verification.md#placement-and-regional-outages).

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
