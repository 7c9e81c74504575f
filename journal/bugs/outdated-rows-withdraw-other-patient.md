# Earlier versions of removed notes withdrew another patient

**Found.** An independent test of note imports. A history listed the newest version first. Repeating
it after a removal erased the patient under whom two notes had first been misfiled.

**Cause.** A removal discarded the note's version, so the earlier rows counted as a move.

**Fix.** A withdrawn note keeps its latest version, and an earlier row is no evidence about its
patient.

**Cost.** One row for each withdrawn note with a version. The site's list has no versions.

**Test.** `tests/notes/test_misfiled_notes.py`.
