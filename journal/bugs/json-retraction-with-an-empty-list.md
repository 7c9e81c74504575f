# A JSON retraction with an empty list of rows was skipped

- Found by: An independent test of imports.
- Symptom: The run exited 0, and the text stayed.
- Cause: Every object with an empty wrapper list counted as an empty export.
- Fix: With a remembered identifier field, it is a note if its status is known as retracted or draft, or if
  that table has lines and the object has a patient or is read for a removal.
- Rejected: Using the identifier field alone, because an empty response may have its own `id`.
- Cost: None.
- Test: `test_retraction_may_have_an_empty_list_of_rows` in `tests/notes/test_table_exports.py`.
