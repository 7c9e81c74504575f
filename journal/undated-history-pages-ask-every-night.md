# A history without times asked in every run if its pages were out of order

**Found.** An independent test of the import fixes. `page10` sorts before `page2`, so a deleted version seemed to be
in a later history.

**Cause.** The reader asked, and it does not know the store's earlier answer.

**Fix.** For a document with a version, the import asks, and remembers the answer for that version.

**Cost.** A document without a version still asks in each run.

**Test.** `test_undated_deletion_above_another_history_asks` in `tests/notes/test_fhir_histories.py`.
