# Text and FHIR files ignored the columns in their directories

- Found by: An independent test of the importer.
- Symptom: `letters/status=entered-in-error/mrn=78/a.txt` was stored with exit status 0, although `--status-column` and `--patient-column` named those directories. The letter had no patient, so no removal found it.
- Cause: Only the readers of tables and JSON objects read such columns, and nothing noticed the unused ones.
- Fix: A text file below a directory with the status, patient or identifier column is refused, as is a FHIR file below the status column. An unused option alone is not refused, because a run may have a table on one night and only letters on the next.
- A regression: The first message advised `--ignore-column` for the whole run. An independent test followed it, and a new table in that run lost its patients. It now advises a separate run.
- Cost: A site that imports letters below `mrn=78/` is asked once for `--ignore-column`.
- Test: `test_directory_column_of_a_file_without_columns_is_not_ignored_unasked` in `tests/notes/test_contract_changes.py`.

An independent test of this fix found that `--patient-column ''` passed once, but that the next night was refused. That answer is now stored like `--ignore-column`: `test_empty_role_option_is_remembered_for_a_directory_column`.
A review of that found that a table with the same column then made the run ask for the option that it had been given. An empty option now answers that question too.
