# An amendment of a note that was removed by its text returned

**Found.** An independent test of note imports. The note had been stored without its identifier.

**Cause.** The match by text skipped the row's identifier.

**Fix.** Both are withdrawn. A test of that fix lost another patient's later note, because the file of
the removal had its own numbers. So a note with that identifier, another patient and another text asks.

**Cost.** One question for each such note.

**Test.** `tests/notes/test_removal_scope.py`.
