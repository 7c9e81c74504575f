# An empty Parquet export failed

- Found by: An independent test of notes.
- Symptom: A night without rows exited with status 1.
- Cause: Its exporter typed the empty text column as float.
- Fix: The type is checked only if the file has rows.
- Cost: None.
- Test: `tests/notes/test_parquet_exports.py::test_empty_export_may_have_float_columns`.
