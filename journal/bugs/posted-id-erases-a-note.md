# Posted documents with a placeholder id replaced each other

**Found.** An independent test of note imports. Of one patient's three letters, only the last stayed.

**Cause.** A server ignores the `id` of a POST, so a sender may reuse it, but the import took it as the note's
identifier.

**Fix.** The store records the `masterIdentifier` or first `identifier` of a posted id, and a second one asks.
Without an identifier, a second text asks. Using the identifier instead of the id would store the
notes of earlier imports twice.

**Cost.** A sender whose posted amendments keep the id needs `--trust-note-ids` once. The first reuse after an upgrade
looks like an amendment.

**Test.** `test_posted_documents_with_one_id_and_two_identifiers_ask` in `tests/notes/test_fhir_histories.py`, and
`test_posted_id_with_two_texts_is_asked_about_once` and the test after it in
`tests/notes/test_fhir_references.py`.
