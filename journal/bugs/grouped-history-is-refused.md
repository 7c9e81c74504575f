# A history that was grouped by document was refused as oldest first

**Found.** An independent test of FHIR histories. Each document had its newest entry first.

**Cause.** The check of the order compared the times of different documents.

**Fix.** If each document's entries are adjacent and their own times do not ascend, a deletion that is listed first
applies. A deletion that is listed last is still refused, because an oldest-first page would keep a deleted text.

**Cost.** An oldest-first page with that layout omits a recreated document, as in 0.4.0.

**Test.** `test_history_that_is_grouped_by_document_applies_its_deletion` in `tests/notes/test_fhir_histories.py`.
