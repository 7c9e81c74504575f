# Spark's uncommitted output was imported

- Found by: An independent test of notes.
- Symptom: Files in `_temporary` became notes.
- Cause: The name was not among the ignored ones.
- Fix: It is ignored.
- Cost: None.
- Test: `tests/notes/test_parquet_exports.py::test_uncommitted_output_of_spark_is_ignored`.
