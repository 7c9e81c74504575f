# `recover` preferred weights that a recovery of 0.4.0 had abandoned

**Found by** an independent test of recovery after an upgrade. A backup from before that recovery, at step 289, outranked an intact
site at step 83 of the next generation.

**Cause.** Weights are ordered by step, and a lossy recovery of 0.4.0 lowered it.

**Fix.** If the last recovery has no step offset and an update of its generation survives, higher steps of earlier generations are
left out, with their versions. Without such an update they are still the best that exists.

**Cost.** None.

**Test.** `test_steps_that_release_0_4_0_abandoned_do_not_outrank_later_updates` in `tests/protocol/test_recovery.py`.
