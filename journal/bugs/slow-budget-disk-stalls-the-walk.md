# A slow disk under one budget file stalled a private walk

**Found by** an independent test of the core. With 2 s per fsync at one of eight sites, each of its turns stalled the walk for 9 to 35 s,
and some visits failed with "database is locked".

**Cause.** A charge needs several fsyncs while the site holds the token, under a lock for which the node and the worker waited only 5 s.
The site returned to the route as soon as its save was stored.

**Fix.** The lock timeout is 30 s. With privacy, a site with a slow disk stays off the route for 120 s after each token, while a
trainable site has a faster disk. The same 180 s run went from 84 saves to 156, against 175 without the fault.

**Cost.** The slow site has at most one turn in 120 s, and the walk still waits for that turn: 11 s in this run.

**What remains.** Only the state directory's disk is measured. A slow budget file or copy on another disk delays every round.

**Tests.** `tests/training/test_slow_budget_disk.py` and `tests/engine/test_private_disk_faults.py`, whose expected failure
shows what remains.
