# A history without times asks in every run if its pages are out of order

**Found.** An independent test of the import fixes. `page10` sorts before `page2`, so a deleted version seems to be
in a later history.

**Cause.** The reader asks, and it does not know the store's earlier answer.

**Open.** Pad the page numbers, or pass `--deleted-notes` in each such run.

**Failed attempt.** The import asked instead of the reader, and remembered the answer for that version. The mark of
an earlier re-creation then cancelled a second deletion without a question, so the change was reverted.

**Test.** `test_undated_deletion_above_another_history_asks_once` (expected to fail) and
`test_second_undated_deletion_above_another_history_asks` in `tests/notes/test_fhir_histories.py`.
