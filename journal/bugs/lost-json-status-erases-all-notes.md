# A JSON export without its status field erased all its notes

- Found by: An independent test of the import fixes.
- Symptom: With `--retracted-status ''`, an export that lost the field retracted every note.
- Cause: An omitted field is read as null, so the export had the fields of a known source.
- Fix: The run fails if that retracts a row with text and no object of the file has the field.
- Cost: An export of only such retractions needs `--allow-omitted-status`, or one explicit null.
- Test: `test_export_without_its_status_field_asks_before_it_retracts` in `tests/notes/test_table_exports.py`.
