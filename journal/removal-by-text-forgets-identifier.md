# An amendment of a note that was removed by its text returned

**Found.** An independent test of note imports. The note had been stored without its identifier.

**Cause.** The match by text skipped the row's identifier.

**Fix.** Both are withdrawn.

**Cost.** None.

**Test.** `tests/notes/test_removal_scope.py`.
