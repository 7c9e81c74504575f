# A disk that hangs between two private steps holds the token for 52 s

**Found by** an independent test of [the fix for hung disks](hung-disk-held-the-token-past-the-deadline.md).

**Symptom.** With `training.steps_per_visit` of 4 or 8, the holder's disk blocked during its visit. In three of three trials the
token left after 52 s, against 24 to 31 s with one step. Nothing was lost.

**Cause.** `DiskQueue.is_hung` measures pending operations of the state directory. A holder has none once the token is stored.
The visit therefore ends only after the worker's timeout and then that of the budget exchange.

**Open.** No fix was tried before the release: the stall is bounded and occurs once for each hang.
A fix would report a pending charge to the engine as a disk operation, which would also
measure a [slow budget disk](slow-budget-disk-stalls-the-walk.md).

**Test.** `test_charge_that_hangs_after_the_last_state_write_ends_the_visit` in `tests/engine/test_private_disk_faults.py`,
an expected failure. It covers a budget file on another disk too.
