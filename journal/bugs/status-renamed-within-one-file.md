# A JSON status that was renamed within one file counted as null

- Found by: An independent test of the import fixes.
- Symptom: With `--ignore-other-columns`, its retractions were stored as notes.
- Cause: Any object of the file with the old field vouched for all new fields.
- Fix: The run fails if a new field holds a declared retracted or draft status, and no object has it beside the status
  field.
- Failed attempt: Applying only this rule across files accepted sparse notes beside a file of deletions. It was
  undone, because it misses a renamed field whose values changed too.
- Regression: The rule refused sparse exports with an optional flag such as `"cosigned": "Y"`. It now applies only
  if the run has an explicit null or current status, which a sparse export omits.
- Open: A renaming within one sparse file, or with other values, and the refusal of those sparse notes.
- Cost: Beside such a status, an object with such a flag needs an explicit status too.
- Tests: `test_status_field_renamed_within_one_file_is_asked_about` and
  `test_optional_flag_of_a_sparse_export_is_not_a_status` in `tests/notes/test_table_exports.py`.
