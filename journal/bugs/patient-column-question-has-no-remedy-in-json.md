# The question about a renamed patient column named a remedy that failed for JSON

- Found by: An independent test of the import fixes.
- Symptom: A file with both `mrn` and `patient_id` refused the advised `--patient-column`. An object with only
  `note_id` raised the question about `mrn`, which no file had.
- Cause: The question is about one set of fields, but the option applies to every object. An omitted patient field was
  always named `mrn`.
- Fix: The error asks for a file with only those objects. An omitted field takes a default name of an earlier source.
- Cost: Such a file still needs that separate run once, because the new field may hold other numbers.
- Tests: `test_json_file_with_two_patient_names_has_a_remedy` and
  `test_object_with_only_an_identifier_does_not_rename_the_patient_column` in `tests/notes/test_table_exports.py`.
