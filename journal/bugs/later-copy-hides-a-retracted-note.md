# A later note with the same text hid a retracted one

- Found by: A reading of the import, confirmed by a test.
- Symptom: A retraction without an identifier counted as outdated, and its note stayed.
- Cause: It was compared with an arbitrary note with its text.
- Fix: It prefers a note whose version is no later than its own.
- Cost: One lookup.
- Test: `test_text_retraction_erases_the_earlier_of_two_notes` in `tests/notes/test_table_exports.py`.
