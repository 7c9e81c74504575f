# Another FHIR server's deletion erased a note with the same id

**Found.** An independent test of note imports. The run exited 0, although `fullUrl` named another host.

**Cause.** The store recorded the server of a subject's id, but not that of a document's.

**Fix.** It records both. A document, deletion or replacement whose id only another server has used fails the run, until
`--server-alias` or `--note-id-prefix` settles it. An export without URLs, and a note that only 0.4.0 imported, name no
server, so there the prefix must be passed unasked, as for tables.

**Cost.** A row and a lookup for each document with a URL. A server that moves needs `--server-alias` once.

**Test.** `test_retraction_by_another_server_asks` in `tests/notes/test_fhir_references.py`.
