# Four small faults around an import's end

- Found by: An independent test of the importer.
- Symptom: The first command after a killed first import failed with "database table is locked". A disk error after the
  commit gave exit status 1, and so did a FHIR night with only a draft. An existing output directory kept mode 0755.
- Cause: SQLite refuses a checkpoint between the change to WAL mode and the first read. One read after the commit was
  outside the error handling. A draft counted as an unread row. `mkdir` sets no mode on an existing directory.
- Fix: One line for each. An injected EIO at every `fsync` and `fdatasync` of two imports had shown only that one wrong
  status.
- Test: `tests/notes/test_interrupted_imports.py`.
- Cost: None.
