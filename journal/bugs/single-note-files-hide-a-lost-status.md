# An older JSON file with one note hid a lost status field

- Found by: An independent test of the import fixes.
- Symptom: With `--retracted-status ''`, files that had lost the field erased their notes.
- Cause: All files with one note counted as one export.
- Fix: Each file is checked by itself.
- Cost: A retraction in such a file needs an explicit null or `--allow-omitted-status`. Release 0.4.0 refused it too.
- Test: `test_older_single_note_file_does_not_hide_a_lost_status_field` in `tests/notes/test_table_exports.py`.
