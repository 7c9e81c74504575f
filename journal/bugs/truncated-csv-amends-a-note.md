# A truncated CSV file amended a stored note

- Found by: An independent test of imports.
- Symptom: A file that ended within an unquoted note replaced the stored text with its start.
- Cause: A last row without a line break counted as complete.
- Fix: If its last cell is unquoted, the run fails where that cell shortens a stored text to a prefix or
  moves the note to another patient.
- Rejected: Requiring the line break, which many exporters omit. So a truncated new note goes unnoticed.
- Cost: A complete file with such a last row needs a final line break.
- Test: `test_truncated_csv_file_changes_no_stored_note` in `tests/notes/test_table_exports.py`.
