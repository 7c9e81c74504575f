# A recreated document without versions was dropped

- Found by: An independent test of notes.
- Symptom: PUT, DELETE and PUT in one run stored nothing, even with `--deleted-notes keep`.
- Cause: A row without a version always counted as earlier than the deletion.
- Fix: Within one run, the question decides. In a later run such a row stays deleted, because it may
  be an old export.
- Cost: Such a run asks.
- Test: `tests/notes/test_retractions.py::test_recreation_without_versions_asks`.
