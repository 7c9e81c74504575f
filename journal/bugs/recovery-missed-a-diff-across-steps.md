# A recovery missed a diff that spans several steps

**Found by** a drawn simulator schedule, seed 9233.

**Symptom.** The newest surviving record had step 17. A live backup held diffs from step 15 to 18 and on to 19, and `recover` chose 17.

**Cause.** Diffs without a record were followed only from the chosen weights, or from an unnamed snapshot.

**Fix.** Each file's name now has [its step](weights-copied-after-the-database.md).

**Tests.** `test_diff_that_skips_the_newest_record_is_chosen` in `tests/simulator/test_surviving_weights.py`.
