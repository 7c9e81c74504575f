# Unpadded page numbers join two histories

**Found.** A run of random FHIR histories. One run with several histories omitted a document that was created again
after a deletion without a time.

**Cause.** `page9` sorts after `page10` and has a `next` link, so the first page of the following history counts as its
continuation, and the new version as one below the deletion.

**Open.** Pages without times or URLs do not show which file continues them. The manual says to pad page numbers.

**Test.** The expected failure `test_unpadded_page_numbers_join_no_histories` in `tests/notes/test_fhir_histories.py`.
