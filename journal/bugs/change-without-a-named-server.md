# Another FHIR server deleted or amended a document without a stored server

- Found by: An independent test of the import fixes.
- Symptom: A document that release 0.4.0 stored was erased or replaced by another server's equal id. A change without a
  `fullUrl` did the same to any document.
- Cause: Servers were compared only if both the stored document and the change named one.
- Fix: Each source remembers the servers of its documents. If it has several, such a change fails the run until
  `--server-alias`, `--trust-note-ids` or `--note-id-prefix` settles it.
- Failed attempt: Asking as soon as the source has one server stopped that server's own deletions and amendments.
- Open: Until exports have named two servers, the store and the files equal those of one server.
- Cost: A lookup for each document, and one question for a source with two servers. The store has their hosts and base paths.
- Test: `test_change_without_both_servers_asks_if_the_source_has_two`, and the expected failure
  `test_deletion_of_a_document_without_a_stored_server_asks`, in `tests/notes/test_fhir_references.py`.
