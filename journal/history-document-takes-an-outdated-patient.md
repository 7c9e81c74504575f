# A document of a history took an outdated record number

**Found.** An independent test of the import fixes. With the older of two histories first, a removal of the new number
exited 0 and left the older documents.

**Cause.** The first pass collected the old Patient before it read the new one, and a document takes the Patient of
its own file.

**Fix.** The lookup omits a history's Patient of which the run's histories have a later version.

**Cost.** None.

**Test.** `test_documents_take_the_latest_patient_of_all_histories` in `tests/notes/test_fhir_histories.py`.
