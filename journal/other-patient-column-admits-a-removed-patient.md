# Another default patient column admits a removed patient

- Found by: An independent test of imports.
- Symptom: The header changes from `mrn` to `patient_id`, with other numbers, and nothing asks.
- Cause: Only a table without any patient column is checked.
- Failed attempt: Asking if a known source differs only in that column stopped ordinary second sources with the same
  numbers. It was undone.
- Test: The expected failure `test_patient_column_with_another_default_name_asks_once` in
  `tests/notes/test_table_exports.py`.
