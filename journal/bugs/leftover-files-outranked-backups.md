# Leftover files outranked backups that were restored in place

**Found by** an independent test of the recovery fixes.

**Symptom.** After a recovery to step 0 and nine updates, backups of step 81 were extracted over the state
directories. The next plan said step 81, and had the weights of the nine updates.

**Cause.** A file that no record names was taken to be at least as new as the database beside it, which an
earlier recovery disproves. Each restart also raised that estimate to the newest certificate's step.

**Fix.** A file whose [label](weights-copied-after-the-database.md) has a later generation than the database beside it is left
over from before the restore. Unless another site knows it, it loses to weights with more updates, and the plan says so.

**Cost.** None.

**Tests.** `test_backups_are_preferred_to_files_left_from_a_recovery_to_step_0` in `tests/simulator/test_surviving_weights.py`.
