# An older export undid a retraction without an identifier

- Found by: An independent test of imports.
- Symptom: The erased note was stored again.
- Cause: The retraction was recorded for the patient and text, and a row with an identifier looked only for
  that.
- Fix: It is also recorded for the erased note's identifier. If it arrives first, it excludes earlier versions
  with that patient and text.
- Rejected: Excluding that text without versions, because a note may be entered again under a new identifier.
- Cost: One more lookup for each new row with a version.
- Test: `test_older_export_does_not_undo_a_retraction_without_an_identifier` in
  `tests/notes/test_table_exports.py`.
