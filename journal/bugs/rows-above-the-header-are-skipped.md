# Rows above a header in the middle of a file were skipped

**Found.** An independent test of note imports. In a sorted export, a retraction above the header was lost with exit
status 0 and a notice.

**Cause.** Lines above the header counted as titles, unless the header was the very last line.

**Fix.** The run asks if such a line is as wide as the header and has either a known status, or a note and a word
with a digit in each identifier column. A first version looked at the identifiers alone. A second test showed that
it missed a retraction without a patient and refused the title `Row count,1532`. A table without
identifiers has no such evidence, so there any line of the header's width with a note asks.

**Cost.** An export with such a title needs `--header-line` in each run. That includes any title above a single column.

**Test.** `test_header_among_its_rows_is_refused`, `test_row_with_a_status_above_the_header_is_refused`,
`test_title_without_a_note_is_no_row` and
`test_row_without_identifiers_above_the_header_is_refused` in `tests/notes/test_ambiguous_sources.py`.
