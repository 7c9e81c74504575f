# A later recovery chose the history that an operator had abandoned

**Found by** a review of the fork fixes, and reproduced in the simulator.

**Symptom.** After a fork's recovery, a site of the other history returned. A later lossy recovery resumed from its weights.

**Cause.** A site that missed the alarm kept the steps of its files. One that saw it forgot them, so its next start took
the files for a backup's newest.

**Fix.** The recovery record names the known elections of the other history, and later recoveries repeat that list.
A site on such a branch marks its files as discarded.

**Rejected.** Discarding them at every site that cannot prove the chosen history, which would also discard that history's old backups.

**Cost.** About 10 bytes per listed election in recovery records. A site that is more than eight elections past the last listed one does not recognize its branch,
which the test after the one below shows as an expected failure.

**Tests.** `test_later_recovery_does_not_choose_weights_of_the_abandoned_history` in `tests/engine/test_hidden_forks.py`.
