# A slow disk under one budget file stalls a private walk (open)

**Found by** an independent test of the core. With 2 s per fsync at one of eight sites, each of its turns stalled the walk for 9 to 35 s,
and some visits failed with "database is locked".

**Cause.** A charge needs several fsyncs while the site holds the token, under a lock for which the node and the worker wait only 5 s.

**Open.** No fix was tried. A longer lock timeout would end the error but not the stall, which needs a route that visits the site less often.

**Test.** The expected failure in `tests/training/test_slow_budget_disk.py` shows the lock error.
