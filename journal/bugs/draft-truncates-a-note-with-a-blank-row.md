# A draft last row truncated a note that release 0.4.0 had stored

**Found.** An independent test of the import fixes. The note's first row was blank.

**Cause.** Without a stored number of rows, the lines of the stripped text were compared with rows that included the
blank one.

**Fix.** The blank rows at the start count on both sides.

**Cost.** None.

**Test.** `test_draft_keeps_a_note_with_a_blank_first_row_and_no_stored_row_count` in
`tests/notes/test_nightly_exports.py`.
