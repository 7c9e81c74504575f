# A second recovery repeated a rollback, and discarded the weights that it had recovered

**Found by** an independent test of the core. A rollback lay between two backups. After `recover` from the older ones and then
from the newer ones, the rollback committed again, and the walk returned from step 139 to the weights of step 24.

**Cause.** An order is [dropped](rollback-repeats-after-recovery.md) if the weights are from beyond the surviving ledger. That test
compared steps, and the first recovery had raised the ledger's step by its offset.

**Fix.** Weights or versions with more updates than the ledger also count as beyond it.

**Cost.** An order that was really pending between the two recoveries is dropped too, as the plan says.

**Test.** `test_rollback_between_the_backups_is_not_repeated` in `tests/simulator/test_second_recovery.py`.
