# A replacement missed a document that was posted without an id

**Found.** An independent test of note imports. The wrong text stayed beside its correction, with exit status 0.

**Cause.** The document was stored under its identifier, and the replacement used only the target's reference.

**Fix.** It also retracts the target's identifier, if a document was stored under that system or the successor is.
If a successor without an id names only an unknown id and its patient has notes, the run asks.

A successor with an id asks only if its patient has a FHIR document that was imported without one, so a server's own exports
never do. Release 0.4.0 stored an identifier like an id, so there the run asks if the target's identifier names a note of the same
patient without a stored server.

**Open.** Release 0.4.0 did not record which documents had no id. A successor with an id that names no identifier misses them.

**Cost.** One question for each such replacement, and a row for each document without an id.

**Test.** `test_replacement_finds_a_document_without_an_id` and `test_successor_with_an_id_asks_about_a_target_without_one` in
`tests/notes/test_fhir_references.py`. `test_successor_with_an_id_asks_about_a_document_stored_by_identifier` and the expected
failure after it in `tests/releases/test_notes_0_4_0.py`.
