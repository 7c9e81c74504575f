# Two versions with one time kept the older text

**Found.** An independent test of note imports. On two pages of a history the earlier text replaced the later, and on
one page the run failed.

**Cause.** `meta.versionId` was not read, and of equal versions the last row prevails.

**Fix.** In the histories of a run, a `versionId` of up to six digits orders the versions of a document or a Patient
that have one time.
Without it, two texts with the latest time fail the run.

**Cost.** Memory for each version during the run.

**Test.** `test_version_ids_order_the_versions_of_one_second` in `tests/notes/test_fhir_histories.py`.
