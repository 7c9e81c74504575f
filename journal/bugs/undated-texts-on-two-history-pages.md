# A further page of a history restored an outdated text

**Found.** An independent test with random FHIR histories. The import succeeded, and stored the oldest text of a
document with neither `meta.lastUpdated` nor `response.lastModified`.

**Cause.** Without versions the last text prevails, which in a history is the oldest. The import refused two such texts
in one file, but not in the files of two pages.

**Fix.** The run fails if two pages of one history have different texts of such a document, unless a deletion or
retraction is listed first. It does not take the first text, because file names need not follow the pages' order.

**Cost.** Such a history must be exported again with one of the two times. The import keeps a hash in memory for each
deletion and each document without a time, until the history ends.

**Test.** `test_undated_texts_on_two_pages_are_refused` in `tests/notes/test_fhir_histories.py`.
