# The histories of two servers gave one patient's notes to another

**Found.** An independent test of the import fixes. Each server had a `Patient/1`, and all documents were stored under
one record number. On one server, a later history made an earlier history's number unusable.

**Cause.** The versions of a Patient, and the times of a document, were compared by id across the whole run.

**Fix.** Only a version in the same history outdates the Patient that names a document. Links and document times are
compared by the server of `fullUrl` and the id.

**Cost.** [A changed record number](history-document-takes-an-outdated-patient.md) makes two units again. Two hosts of
one server need `--server-alias`.

**Without `fullUrl`.** The run fails if the later Patient that lacks a link has only other identifiers, or a lower
`meta.versionId` and no common identifier.

**Failed attempt.** Requiring a common identifier refused two histories of one server that undid a merge.

**Open.** Without such identifiers or version ids, the later Patient of one server still outdates the link of another's. Those files cannot
be told from two histories of one server, in which applying the link would merge two patients permanently.

**Test.** `test_documents_take_the_patient_of_their_own_history` and the next five tests in
`tests/notes/test_fhir_histories.py`.
