# The answer about a repeated retraction was forgotten

- Found by: An independent test of the import fixes.
- Symptom: A full export with a retraction without an identifier above the remaining note asked in every run.
- Cause: `--deleted-notes keep` was not stored.
- Fix: It is stored for the notes with that text, and holds if the retraction has a version.
- Cost: One row for each such note.
- Open: Without a version, a new retraction of the kept note is the same row, so the run still asks.
- Test: `test_answer_about_a_text_retraction_without_a_version_is_remembered` in `tests/notes/test_table_exports.py`.
