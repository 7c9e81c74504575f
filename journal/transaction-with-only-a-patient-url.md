# Another server's transaction deletes a document if only a Patient has a URL

- Found by: An independent test of the import fixes.
- Symptom: The document with the equal id is erased without a question.
- Cause: A transaction's server is taken from its documents only.
- Open: No fix was attempted. A Patient's `fullUrl` may name a separate patient index. Give each server its own
  `--note-id-prefix`.
- Test: `test_deletion_beside_only_a_patient_of_another_server_asks` in `tests/notes/test_fhir_references.py`.
