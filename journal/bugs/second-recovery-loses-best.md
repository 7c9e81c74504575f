# After a second recovery, `best` named a much worse version

**Found by** an independent test of the core. `best` had a loss of 6.37, beside a recovered version with 5.35.

**Cause.** The recovery took its versions from the newer backups, and `best` from the older ledger.

**Fix.** If it finds versions beyond its ledger, the one with the lowest recorded loss replaces a `best` that is lost, or worse by
more than both errors. Losses of different sources are not compared.

**Cost.** Recorded losses are less precise than paired changes, so among nearly equal versions the choice can differ from the original one.

**Test.** `test_best_version_is_that_of_the_newer_backups` in `tests/simulator/test_second_recovery.py`.
