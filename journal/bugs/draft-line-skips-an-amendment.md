# A draft addendum made an import skip an amendment

**Found.** An independent test of the import fixes. A signed row lost a line of its text, a draft row followed
it, and the old text stayed with exit status 0.

**Cause.** With a draft row, any text with fewer line breaks than the stored one counted as outdated. A row can
have several lines, so that did not show whether the draft was part of the stored note.

**Fix.** The store keeps the line count of each row of a joined note. The stored text stays only if the signed rows
are its unchanged first rows, and it had more. Otherwise the signed rows replace it, as in a first import.
A first version kept only the number of rows, and an independent test showed that it missed a deleted last line of
the last signed row.

**Cost.** One database row for each joined text whose rows have line breaks. Release 0.4.0 did not store these
counts, so until such a note is exported again, each of its lines counts as a row.

**Test.** `test_draft_addendum_does_not_skip_an_amendment` and `test_draft_of_a_stored_row_hides_no_amendment`
in `tests/notes/test_nightly_exports.py`.
