# A later recovery chose the history that an operator had abandoned

**Found by** a review of the fork fixes, and reproduced in the simulator.

**Symptom.** After a fork's recovery, a site of the other history returned. A later lossy recovery resumed from its weights.

**Cause.** A site that missed the alarm kept the steps of its files. One that saw it forgot them, so its next start took
the files for a backup's newest.

**Fix.** The recovery record lists the elections of the kept history, and later recoveries repeat that list. From the first listed
slot on, a site's certificate or a file's label counts only if it has the listed election. That also holds for files without a database.

**Failed attempt.** Listing the elections of the other history. A site that was more than eight elections past them did not recognize its branch.

**Rejected.** Also discarding what is older than the list, which would discard the kept history's old backups. The list covers up to 256
elections of the last 10,000 slots, and always the slots in which the fork was seen.

**Cost.** About 10 bytes per listed election in recovery records. If the kept history had a further election that the recovery did not see,
later recoveries do not use the weights after it.

**Tests.** `test_later_recovery_does_not_choose_weights_of_the_abandoned_history` in `tests/engine/test_hidden_forks.py`.
