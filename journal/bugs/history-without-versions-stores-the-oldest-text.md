# A paged history without `meta.lastUpdated` stored the oldest text

**Found.** An independent test of the import fixes. The original on page 2 replaced its correction from page 1.

**Cause.** Without versions the last row prevails, and a history lists the newest first.

**Fix.** Within a run, such an entry is left out if one with a later `response.lastModified` has been read.

**Cost.** Without either time, the last row still prevails.

**Test.** `test_entry_times_order_documents_without_a_version` in `tests/notes/test_fhir_histories.py`.
