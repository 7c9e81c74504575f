# A retraction in the export that changed a record number erased nothing

**Found.** An independent test of note imports. The notes had no identifiers.

**Cause.** After a merge, only the run's new notes were compared with the retractions of all
numbers.

**Fix.** So are the notes without an identifier that the merge moved.

**Cost.** None.

**Test.** `tests/notes/test_removal_scope.py`.
