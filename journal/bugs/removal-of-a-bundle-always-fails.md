# `data remove --notes` exited 1 for a Bundle with an Encounter

**Found.** An independent test of the import fixes. The notes were removed, but every repetition failed too.

**Cause.** The check for rows that name no note counted resources of other types.

**Fix.** A removal does not count them, because no import stores them.

**Cost.** None.

**Test.** `test_removal_of_a_bundle_ignores_its_other_resources` in `tests/notes/test_fhir_histories.py`.
