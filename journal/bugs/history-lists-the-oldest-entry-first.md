# A history that lists its oldest entry first kept a deleted document

**Found.** An independent test with random FHIR histories. The import succeeded, and stored a deleted text or
omitted a document that was created again.

**Cause.** If the deletion lacks `response.lastModified` or the document lacks `meta.lastUpdated`, their order in
the Bundle decides, and FHIR prescribes newest first. The times of the other entries were never checked against that.

**Fix.** The run fails if the times of a page's documents and deletions ascend, in whole seconds, and the two orders
disagree on whether such a document is deleted. It also fails if that document's `meta.versionId` ascends, or if its first entry
is version 1 and its last a deletion. The version in a deletion's `response.etag` or `request.url` counts too. So does
`_sort=_lastUpdated` in the Bundle's links, across pages, unless the page's times descend.

**Failed attempt.** Refusing every such history whose times do not descend stopped ordinary newest-first histories with
a document and its deletion.

**Open.** A page without any of this evidence is also a valid page of a newest-first history, and is read as one.

**Cost.** Such a history must be exported again, newest first or with both times.

**Test.** In `tests/notes/test_fhir_histories.py`, `test_ascending_history_with_an_unordered_deletion_is_refused`,
`test_version_ids_reveal_an_ascending_page`, `test_version_id_of_a_deletion_reveals_an_ascending_page`,
`test_sort_parameter_reveals_an_ascending_history`, and
the expected failures `test_ascending_page_with_one_time_applies_its_last_deletion` and
`test_ascending_pages_with_one_time_store_a_recreated_document`.
