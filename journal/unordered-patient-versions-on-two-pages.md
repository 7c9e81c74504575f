# Two versions of a Patient that nothing orders both apply

**Found.** A review of FHIR histories. A link that the first page had undone merged two patients.

**Cause.** Without different times or `meta.versionId`, only the order on one page outdates a version.

**Open.** The order of the files is no evidence, and a refusal would stop every such history with a merge. Export
`meta.versionId`.

**Test.** The expected failure `test_undated_patient_on_another_page_outdates_a_link` in
`tests/notes/test_fhir_histories.py`.
