# An unquoted separator truncated a note if the last column was empty

**Found.** An independent test of note imports. The rest of the text landed in the next column, which was
ignored or held the patient, with exit status 0.

**Cause.** The empty last cell was pushed beyond the header, and dropped like a trailing separator.

**Fix.** An exporter that writes trailing separators does so in every row. A row with more fields than another
now fails the run, unless the text is the last column or [the export quotes its notes](irregular-trailing-separators-are-refused.md).

**Cost.** Other irregular trailing separators need `--quoting standard`. If every row of a file is shifted alike,
as its only row can be, it still looks like such an exporter's. So does a file with a note wholly in literal quotes,
or with a trailing separator in its header.

**Test.** `test_unquoted_separator_before_an_empty_last_column_is_refused` in `tests/notes/test_ambiguous_sources.py`.
