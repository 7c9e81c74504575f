# Exports of numbered lines truncated notes and kept deleted lines

**Found.** A review of the source. An export of only a changed first line replaced the whole note.
Two nights in one run kept a deleted last line, and missed a changed record number.

**Cause.** Lines of all files were pooled and ordered by patient, and a row of the first night
counted as showing that the old number was still in use.

**Fix.** A file that starts a note again holds its next version. A shorter note that repeats no
stored line asks for `--complete-notes`. Only the same or a later file shows that a number is in
use.

**Cost.** One more question for such a source.

**Test.** The tests of lines and nights in `tests/notes/test_note_versions.py`.
