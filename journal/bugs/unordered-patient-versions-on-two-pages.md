# Two versions of a Patient that nothing orders both apply

**Found.** A review of FHIR histories. A link that the first page had undone merged two patients.

**Cause.** Without different times or `meta.versionId`, only the order on one page outdates a version.

**Fix.** The run asks for `--moved-notes` if a version that may be the latest lacks the link. A version on a further page of the
same history does not count, so a newest-first history with a merge asks nothing.

**Failed attempt.** Comparing the linked record numbers, instead of the links, asked about two exports of one version whose
target had a new number.

**Cost.** One question for each such link, also if two histories of a run have such versions.

**Test.** `test_link_that_an_unordered_patient_above_it_lacks_asks` and the next test in `tests/notes/test_fhir_histories.py`.
