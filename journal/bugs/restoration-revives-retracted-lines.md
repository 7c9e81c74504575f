# A restoration stored a note with line numbers that its export retracted

**Found.** An independent test of note imports. The export had no versions.

**Cause.** Lines are joined at the end of a run, so the note counted as later than its retraction.

**Fix.** Such a note lifts only a retraction of an earlier file or run.

**Cost.** A note that follows its retraction in one file needs a separate run.

**Test.** `tests/notes/test_note_versions.py`.
