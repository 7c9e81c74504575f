# A new directory missed a changed record number

**Found.** An independent test of note imports. Removing the old number left the ten notes that the
fresh export had under the new one.

**Cause.** The new directory inherited no note's owner, so it saw no move.

**Fix.** It keeps each note's digests and owner until the note is imported again. Another owner is
the same evidence as in the old directory.

**Cost.** One inherited row and one lookup for each note. The first import can ask about moved
notes.

**Test.** `tests/notes/test_misfiled_notes.py`.
