# A page break of a history erased a document that was created again

**Found.** An independent test of the import fixes. A document was deleted and created within one second.

**Cause.** The deletion was extended to the end of its second, and only the versions on its own page could cancel
it.

**Fix.** The deletion keeps its exact time if an earlier page of its history has the document.

**Cost.** None. Still open, with an expected failure: outside a history, a document that is created again within
the whole second of its deletion stays out until its next version. Admitting it would also admit deleted versions.

**Test.** `test_document_created_again_within_a_second_survives_a_page_break` in
`tests/notes/test_fhir_histories.py`.
