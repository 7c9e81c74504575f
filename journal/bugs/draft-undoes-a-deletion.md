# A draft above a deletion kept the deleted text

**Found.** An independent test of the import fixes. The deleted text was stored, with exit status 0.

**Cause.** Every entry of a document above its deletion counted as a recreation, even one that stores nothing.

**Fix.** Only an entry that stores or retracts the document counts.

**Cost.** Each text of a history is validated twice.

**Test.** `test_skipped_entry_undoes_no_deletion` in `tests/notes/test_fhir_histories.py`.
