# A restored notes directory received a stale log

- Found by: An independent test of notes.
- Symptom: Copying a whole backup over a killed import's directory corrupted the store.
- Cause: The revisions file was restored too, and nothing compared it with the log.
- Fix: The file must also list a revision that the log has committed.
- Cost: Opening a store with a leftover log reads its frame headers.
- Test:
  `tests/notes/test_backups.py::test_backup_is_restored_beside_the_log_of_an_interrupted_import`.
