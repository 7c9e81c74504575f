# An older file hid a renamed JSON status

- Found by: An independent test of the import fixes.
- Symptom: With `--ignore-other-columns`, retractions under the new name were stored as current.
- Cause: The fix for omitted nulls accepted an omission if any object of the run had the field.
- Fix: Each new field without a role must also occur in a file that has the named field.
  A field that holds an object is not omitted.
- Cost: Otherwise one object with the new field needs an explicit null, once. A renaming within one file has
  [its own check](status-renamed-within-one-file.md).
- Test: `test_older_file_does_not_hide_a_renamed_status_field` in `tests/notes/test_table_exports.py`.
