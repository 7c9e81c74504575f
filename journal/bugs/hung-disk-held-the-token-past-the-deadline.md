# A hung disk held the token past the visit deadline

**Found by** an independent test of the core. One frozen file system stalled a private walk for up to 38 s.

**Cause.** The worker is killed after 32 s, but a private visit reports its result only after an exchange with the budget files,
which waited for their lock. The holder's heartbeats prevented a regeneration. The lock timeout has since risen from 5 s to 30 s,
which lengthened the stall.

**Fix.** A holder whose state directory has hung for 30 s abandons its visit and skips.

**Cost.** The visit is lost, and any charge that it wrote stays spent.

**What remains.** A hung budget file on another disk is not measured, and holds the token for about 30 s past the deadline.

**Test.** `test_hung_disk_ends_a_visit_that_waits_for_its_charge` in `tests/engine/test_private_disk_faults.py`.
