# A skipped last line truncated the stored note

**Found.** An independent test of note imports. The line was a draft or a bad row.

**Cause.** Such a row was dropped before its line number was read, so the other lines looked complete.

**Fix.** The join knows the skipped lines. A bad one counts as missing. With a draft, the other lines do
not replace a stored text that [continues them](draft-line-skips-an-amendment.md).

**Cost.** None.

**Test.** `tests/notes/test_note_versions.py`.
