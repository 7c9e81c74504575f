# Budget files that were renamed together lost their companions

**Found by** an independent test of the operator's tools, which renamed `privacy-budget.*` to `task-1.*`. The node then ignored the renamed enrolment, attempts and other files, and created new ones. The spending was kept.

**Cause.** The [owner file](budget-files-shared-their-companions.md) held the budget file's whole former name, so the renamed budget looked like a second one.

**Fix.** Only the extension is compared. The owner file's own name already has the rest.

A test of that fix renamed only the second of two such files, which then ignored its companions in the same way. An existing companion under the long name now takes precedence.

**Cost.** None.

**Test.** `test_budget_files_that_were_renamed_together_stay_together` and the test after it, in `tests/training/test_companion_files.py`.
