# A new JSON field hid the remembered note identifier

- Found by: An independent test of imports.
- Symptom: A deletion with a new field, and a file with a renamed text field, were ordinary bad rows. The
  stored text stayed.
- Cause: An object with a new field matched a table only if it had that table's status field.
- Fix: The identifier field suffices.
- Cost: Any object with that field, no text and a new field asks once.
- Test: `test_deletion_with_a_remembered_identifier_and_a_new_field_asks` in
  `tests/notes/test_table_exports.py`.
