# Documents took the record number of the previous export in their run

**Found.** An independent test of note imports. After two nights in one run, a removal of the new number exited 0
and left three of four notes.

**Cause.** The run kept one Patient for each id, the one that it had read last, and a bulk export lists its
documents first.

**Fix.** A document takes the Patient of its own file or closest directory. Of several there, the latest counts, and
if different record numbers have no order, the run asks.

**Failed attempt.** At first only `meta.lastUpdated` ordered them, so a tree of incremental exports was refused every
night after a changed number. A number that another version lists with `use: old` now counts as the earlier one.

**Cost.** Memory for each file's version of a Patient. A number that changes without `use: old` or a link
[asks](changed-fhir-number-splits-a-patient.md).

**Test.** `test_documents_take_the_record_number_of_their_own_export` and
`test_document_without_a_patient_beside_it_takes_the_new_record_number` in `tests/notes/test_fhir_references.py`.
