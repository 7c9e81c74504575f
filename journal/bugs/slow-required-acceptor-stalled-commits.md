# A slow acceptor that became required stopped commits for minutes

**Found by** an independent test of the fix for [slow disks](slow-and-hung-disks.md). One of five sites took 6 s per fsync and another
was killed. Up to 212 s then passed between commits, a healthy holder resigned, and no other site's `status` named the slow one.

**Cause.** Weights were written in order of arrival, so those for a vote waited behind old saves and versions. While that
backlog was full, they were not even queued.

**Fix.** While every quorum needs the slow disk, the weights for its next vote get every second write. The others go to the backlog, so saves
and versions still complete. A reported stall names the slow sites. The simulator then showed that a pending save could keep a
site off the route for longer than the stated 120 s, so that limit is now enforced.

**Cost.** That site's saves take up to twice as long meanwhile. The walk still moves at the pace of a disk that every quorum needs.

**Test:** `tests/engine/test_disk_faults.py`.
