# Rounded Parquet identifiers merged patients

- Found by: An independent test of notes.
- Symptom: Eight record numbers in a float32 column became three units.
- Cause: Rounding was detected only by an exponent.
- Fix: A value beyond the exact integers of its type fails the run.
- Cost: Such an export must be corrected.
- Test:
  `tests/notes/test_parquet_exports.py::test_identifier_that_its_type_may_have_rounded_is_refused`.
