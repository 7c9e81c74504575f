# A merge deleted a note whose text a new note had

**Found.** An independent test of note imports. A Patient link and a new document with a recurring
text left 11 of 12 documents.

**Cause.** A merge took every new note with an equal text for a copy.

**Fix.** Notes with different identifiers both stay, unless the equal texts themselves caused the
merge.

**Cost.** None.

**Test.** `tests/notes/test_misfiled_notes.py`.
