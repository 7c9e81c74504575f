# A current JSON object could not omit a null status or version

- Found by: An independent test of imports.
- Symptom: The run failed with every option. The advised `--status-column ''` kept retracted notes.
- Cause: Only retractions and drafts were completed with nulls.
- Fix: A version field, or a status field whose empty value is declared, counts as null. Unless an earlier run
  had all of the object's fields, an option must name the field and an object of the run must have it.
- Rejected: Completing every object, which would hide a misspelled or renamed field.
- Cost: An export that drops such a field without gaining another cannot be told from one with only nulls.
- Test: `test_current_object_may_omit_a_null_status` in `tests/notes/test_table_exports.py`.
