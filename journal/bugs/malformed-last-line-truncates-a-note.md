# A malformed last line truncated its note

- Found by: An independent test of imports.
- Symptom: With `--skip-bad-rows`, the other lines replaced the stored note. So they did if the last line had
  another version or patient.
- Cause: Neither kind of bad row was attributed to a note.
- Fix: A row with a wrong field count is aligned with the header at every index, and a note that one alignment
  continues is incomplete. So is a note beside refused rows with its identifier and only other line numbers.
- Rejected: Reading only the cells before the text, because any column can have the separator.
- Cost: With `--skip-bad-rows`, a wrong alignment can leave out a complete note, which is reported.
- Test: `test_malformed_last_line_truncates_no_note` in `tests/notes/test_table_exports.py`.
