# A removed patient returned under a new number beside a retraction

**Found.** An independent test of note imports. The new number arrived with a retraction of the
patient's note and its rewrite, which was stored.

**Cause.** Only current rows were compared with a removed patient's notes, and not those that were
removed before the patient.

**Fix.** Both kinds of row raise the question about moved notes. They withdraw nobody without an
answer, because a retraction under another number is also how a misfiled note is corrected.

**Cost.** Such a run needs `--moved-notes` once.

**Test.** `tests/notes/test_removal_scope.py`.
