# A document that was created again after an undated deletion in a history stayed out

**Found.** An independent test of note imports. It counted as outdated, even with a version from after the
import of the deletion.

**Cause.** To keep out the older versions below it, such a deletion was stored as a retraction of all versions.

**Fix.** The reader leaves out the versions below it in the same history, and the deletion is stored like any
other without a time. If another history of the run has the document, the run asks.

**Cost.** The older versions are reported as bad rows.

**Test.** `test_document_created_after_an_undated_deletion_in_a_history_is_stored` and
`test_undated_deletion_above_another_history_asks` in `tests/notes/test_fhir_histories.py`.
