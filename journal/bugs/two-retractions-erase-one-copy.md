# Two retractions of two copies leave one stored

- Found by: An independent test of the import fixes.
- Symptom: With `--retract-any-copy`, a retraction by text above one by identifier can leave a copy.
- Cause: The first chose the note that the second names.
- Fix: Within one run, the text retraction then takes another of its candidates.
- Open: An identifier that arrives in a later run may only repeat the retraction, so it erases no other copy.
- Test: `test_retractions_by_text_and_identifier_erase_two_copies` in `tests/notes/test_table_exports.py`.
