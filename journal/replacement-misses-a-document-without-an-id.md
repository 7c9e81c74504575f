# A replacement missed a document that was posted without an id

**Found.** An independent test of note imports. The wrong text stayed beside its correction, with exit status 0.

**Cause.** The document was stored under its identifier, and the replacement used only the target's reference.

**Fix.** It also retracts the target's identifier, if a document was stored under that system or the successor is.
If a successor without an id names only an unknown id and its patient has notes, the run asks.

**Cost.** One question for each such replacement. A successor that has an id still misses a document without one,
unless it names its identifier. If release 0.4.0 stored the document, it misses it even then, because that release
recorded no identifier system.

**Test.** `test_replacement_finds_a_document_without_an_id` and the next two tests in
`tests/notes/test_fhir_references.py`.
