# R's `1e+05` was another patient than 100000

**Found.** An independent test of note imports. A removal left that note.

**Cause.** The notation was taken for text.

**Fix.** It is normalized to the number. A spreadsheet's rounded form, such as `1.23457E+11`, still
fails the run.

**Cost.** None.

**Test.** `tests/notes/test_identifier_forms.py`.
