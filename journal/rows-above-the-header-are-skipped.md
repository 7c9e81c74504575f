# Rows above a header in the middle of a file were skipped

**Found.** An independent test of note imports. In a sorted export, a retraction above the header was lost with
exit status 0 and a notice.

**Cause.** Lines above the header counted as titles, unless the header was the very last line.

**Fix.** The run asks if such a line has a word with a digit in each identifier column.

**Cost.** An export with such a title needs `--header-line`. In a table without identifiers, rows above the
header still look like titles.

**Test.** `test_header_among_its_rows_is_refused` in `tests/notes/test_ambiguous_sources.py`.
