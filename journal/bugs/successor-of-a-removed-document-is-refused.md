# A successor without an id failed the run if its target was removed

**Found.** An independent test of the import fixes. The error advised the removal that had already happened.

**Cause.** The [search for the target](replacement-misses-a-document-without-an-id.md) ignored withdrawals.

**Fix.** An id whose removal has matched a note is known.

**Cost.** None.

**Test.** `test_replacement_of_a_removed_id_asks_only_if_the_removal_missed` in `tests/notes/test_fhir_references.py`.
