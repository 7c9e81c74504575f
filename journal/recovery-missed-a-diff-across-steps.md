# A recovery missed a diff that spans several steps

**Found by** a drawn simulator schedule, seed 9233.

**Symptom.** The newest surviving record had step 17. A live backup held diffs from step 15 to 18 and on to 19, and `recover` chose 17.

**Cause.** Diffs without a record were followed only from the chosen weights, or from an unnamed snapshot.

**Fix.** They are also followed from committed weights after which the ledger is complete and has no election, recovery or
rollback. No proposal on such a base was discarded, so a diff that no row names must be later than all rows.

**Cost.** None. The plan's step is a lower bound.

**Tests.** `test_diff_that_skips_the_newest_record_is_chosen_unless_it_may_be_discarded` in `tests/simulator/test_surviving_weights.py`.
