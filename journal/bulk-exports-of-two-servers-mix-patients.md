# Bulk exports of two servers in one directory mix their patients

**Found.** A run of random FHIR exports. With `--patient-system`, all documents of an id went to the later of two
Patients.

**Cause.** Without `fullUrl`, the files equal two exports of one server in which the record number changed.

**Open.** A refusal would stop those exports. Give each server its own directory.

**Test.** The expected failure `test_bulk_exports_of_two_servers_in_one_directory_mix_no_patients` in
`tests/notes/test_fhir_patients.py`.
