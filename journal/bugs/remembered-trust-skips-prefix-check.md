# A remembered --trust-note-ids disabled the prefix check

- Found by: An independent test of the import fixes.
- Symptom: Note 17 under the prefix R replaced another system's R17.
- Cause: The check accepted the remembered answer to another question.
- Fix: Only an option of the same run confirms the collision.
- Cost: Each run that changes a note's prefix needs the option.
- Test: `test_remembered_trust_does_not_confirm_a_prefix_collision` in `tests/notes/test_table_exports.py`.
