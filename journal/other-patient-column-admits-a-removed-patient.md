# Another default patient column admitted a removed patient

- Found by: An independent test of imports.
- Symptom: The header changed from `mrn` to `patient_id`, with other numbers, and nothing asked.
- Cause: Only a table without any patient column was checked.
- Fix: The run asks if a known source differs only in that column, and no source had the new name.
- Cost: `--patient-column` once.
- Test: `test_patient_column_with_another_default_name_asks_once` in `tests/notes/test_table_exports.py`.
