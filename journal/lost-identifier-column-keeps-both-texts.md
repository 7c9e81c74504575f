# A table that loses `note_id` keeps both texts of an amended note

- Found by: An independent reading of the import, confirmed by a test.
- Symptom: The amendment is stored beside the old text, with exit status 0.
- Cause: Only the loss of a column that an option named, or of the patient column, asks.
- Open: Not attempted. A second source without identifiers has the same rows.
- Test: The expected failure `test_table_that_loses_its_default_identifier_column_asks` in
  `tests/notes/test_table_exports.py`.
