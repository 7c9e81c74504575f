# A changed first row with a line break replaced the whole note

**Found.** An independent test of note imports. The export had only that row, and nothing asked.

**Cause.** The check for a partial export compared lines of text, so an unchanged title counted as an
unchanged row.

**Fix.** A whole row must be unchanged.

**Cost.** `--complete-notes` is asked for in that case too.

**Test.** `tests/notes/test_note_versions.py`.
