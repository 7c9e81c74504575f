# A paged history gave a note to another server's Patient

**Found.** An independent test of FHIR histories. Both servers had the id, and their pages were in one directory.

**Cause.** A Patient outside the page was selected by id, directory and time alone.

**Fix.** Patients whose `fullUrl` names another server are not considered. Times do not order the Patients of two
histories that share neither a server nor a record number, so the run fails.

**Cost.** Documents and Patients that one server exports under two hosts need `--server-alias` once.

**Test.** `test_document_takes_the_patient_of_its_own_server` and the next test in
`tests/notes/test_fhir_patients.py`.
