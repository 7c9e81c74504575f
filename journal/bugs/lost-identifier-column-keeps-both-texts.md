# A table that loses `note_id` keeps both texts of an amended note

- Found by: An independent reading of the import, confirmed by a test.
- Symptom: The amendment is stored beside the old text, with exit status 0.
- Cause: Only the loss of a column that an option named, or of the patient column, asks.
- Fix: A new table asks if it lacks only the default identifier column of a known source, which keeps its column.
- Cost: A second source without identifiers needs `--note-id-column ''` once.
- Open: JSON, whose objects may omit the field, and a table whose other columns change too or are those of an earlier
  source without identifiers.
- Test: `test_similar_sources_alternate_after_one_answer` in `tests/notes/test_table_exports.py`.
