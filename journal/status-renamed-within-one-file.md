# A JSON status that was renamed within one file counted as null

- Found by: An independent test of the import fixes.
- Symptom: With `--ignore-other-columns`, its retractions were stored as notes.
- Cause: Any object of the file with the old field vouched for all new fields.
- Fix: The run fails if a new field holds a declared retracted or draft status, and no object has it beside the status
  field.
- Failed attempt: Applying only this rule across files accepted sparse notes beside a file of deletions. It was
  undone, because it misses a renamed field whose values changed too.
- Open: That case within one file, which looks like an optional field, and the refusal of those sparse notes.
- Cost: A new flag with such a value needs one explicit null status.
- Test: `test_status_field_renamed_within_one_file_is_asked_about` in `tests/notes/test_table_exports.py`.
