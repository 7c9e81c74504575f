# Another server's transaction deletes a document if only a Patient has a URL

- Found by: An independent test of the import fixes.
- Symptom: The document with the equal id is erased without a question.
- Cause: A transaction's server was taken from its documents only.
- Fix: If no document names a server, every other request whose `fullUrl` ends in its relative `request.url` does.
  [Another rule](change-without-a-named-server.md) covers a transaction without any `fullUrl`.
- Cost: A sender whose Patients have the URL of a separate patient index needs `--server-alias` once.
- Test: `test_deletion_beside_only_other_resources_of_another_server_asks` in `tests/notes/test_fhir_references.py`.
