# `recover` took an earlier backup's files for the newest weights

**Found by** an independent test of the recovery fixes. Backups were copied into one directory without deletion.
`recover` announced the weights of step 10,226 and resumed from those of step 67.

**Cause.** The fix for [weights copied after the database](weights-copied-after-the-database.md) took an unnamed
snapshot with diffs for the newest if the recent ledger rows did not name it. A much older file is not in those rows either.

**Fix.** Each file's name now has [its step](weights-copied-after-the-database.md), and that rule is gone.

**Test.** `tests/simulator/test_surviving_weights.py::test_files_of_an_earlier_backup_in_the_same_directory_are_not_chosen`.
