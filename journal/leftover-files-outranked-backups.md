# Leftover files outranked backups that were restored in place

**Found by** an independent test of the recovery fixes.

**Symptom.** After a recovery to step 0 and nine updates, backups of step 81 were extracted over the state
directories. The next plan said step 81, and had the weights of the nine updates.

**Cause.** A file that no record names was taken to be at least as new as the database beside it, which an
earlier recovery disproves. Each restart also raised that estimate to the newest certificate's step.

**Fix.** Beside a database from before the previous recovery, such a file counts at most the updates from which that recovery
resumed, unless its diffs lead back to the chosen weights. A restart keeps the estimate.

**Cost.** In that situation, a snapshot that a live backup copied after its database can lose to older, named weights.

**Tests.** `test_backups_are_preferred_to_files_left_from_a_recovery_to_step_0` in `tests/simulator/test_surviving_weights.py`.
