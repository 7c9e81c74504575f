# Another FHIR server's transaction erased a note with the same id

**Found.** An independent test of the import fixes. The `DELETE` had no `fullUrl`, but another entry named the server.

**Cause.** Only in a history did an entry take the server of its Bundle's other entries.

**Fix.** A request for a document that names no server takes those of the Bundle's other such requests.

**Open.** Release 0.4.0 and exports without URLs store no server. [Another entry](change-without-a-named-server.md) covers such notes.

**Cost.** A server that moves needs `--server-alias` once.

**Test.** `test_deletion_in_a_transaction_of_another_server_asks` and the expected failure after it in
`tests/notes/test_fhir_references.py`.
