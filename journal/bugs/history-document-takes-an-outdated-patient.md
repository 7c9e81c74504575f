# A document of a history takes an outdated record number

**Found.** An independent test of the import fixes. With two histories in one run, a removal of the new number
exited 0 and left the older documents.

**Cause.** A document takes the Patient of its own history, and nothing links the two numbers.

**Failed attempt.** The lookup omitted a Patient of which any history of the run had a later version. That
[gave one server's documents to another's patient](two-servers-share-a-patient-id.md), failed every run if the later
version had no number, and made a removal of the former number miss. It is reverted.

**Fix.** The run [asks whether the two numbers are one patient](changed-fhir-number-splits-a-patient.md).

**Cost.** One question for each such pair of numbers.

**Test.** `test_documents_take_the_latest_patient_of_all_histories` in `tests/notes/test_fhir_histories.py`.
