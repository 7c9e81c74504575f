# A draft item hid the retraction of its JSON wrapper

- Found by: An independent test of the import fixes.
- Symptom: The stored text stayed, with exit status 0.
- Cause: Only current items were compared with the wrapper's status.
- Fix: A draft within a retracted object fails the run too.
- Cost: Such an export must rename one of the two fields.
- Test: `test_draft_item_of_a_retracted_wrapper_is_refused` in `tests/notes/test_table_exports.py`.
