# After a second recovery, nothing was published for as long as the backups were apart

**Found by** an independent test of the core. With backups 70 s apart and an interval of 3 s, the next version took 62 s.

**Cause.** The recovery record continued the older backup's walk time, but its published version kept the newer one's.
That version's age was negative until the walk time had caught up.

**Fix.** The renumbered version's time is at most that of the record's parent. It has no cost.

**Test.** `test_publication_does_not_wait_for_the_time_between_the_backups` in `tests/simulator/test_second_recovery.py`.
