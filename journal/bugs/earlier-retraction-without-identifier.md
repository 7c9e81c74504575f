# An earlier retraction erased a later version without an identifier

**Found.** An independent test of note imports. The export had a version column.

**Cause.** Versions were compared only for a note that was found by its identifier.

**Fix.** They are also compared after a match by text.

**Cost.** None.

**Test.** `tests/notes/test_retractions.py`.
