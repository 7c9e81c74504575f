# An ignored column replaced an absent named one

- Found by: An independent test of imports.
- Symptom: An object omitted its de-identified text as null, and the ignored raw `text` was stored. An ignored
  `patient_id` or `document_id` took over in the same way.
- Cause: A remembered name that was absent yielded to the default names, and only a role without any column asked.
- Fix: The run fails if a column that the remembered table ignores would take the role of an absent one.
- Cost: A second source with only the other columns needs its column option once.
- Test: `test_ignored_field_does_not_replace_a_named_one` in `tests/notes/test_table_exports.py`.
