# A JSON retraction with a new field was skipped

- Found by: An independent test of notes.
- Symptom: An object with an identifier, a retracted status and a reason was an ordinary bad row.
- Cause: Remembered roles applied only to objects without a new field.
- Fix: They also apply to an object with a table's identifier and status fields.
- Cost: The run asks about the new field.
- Test: `tests/notes/test_retractions.py::test_json_retraction_with_a_new_field_is_not_skipped`.
