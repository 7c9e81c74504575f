# Bulk exports of two servers in one directory mix their patients

**Found.** A run of random FHIR exports. With `--patient-system`, all documents of an id went to the later of two
Patients.

**Cause.** Without `fullUrl`, the files equal two exports of one server in which the record number changed.

**Fix.** If a subject or link may mean two Patients that share neither a server nor a record number, the run fails unless
the two numbers are one patient in the store. `--moved-notes same-patient` merges them, so one server is asked once. The
check precedes the merges from moved notes, because the wrong Patient moves them too.

**Cost.** One question for each such change in a directory that accumulates the exports of one server. If the former number
was a typing error, those exports need separate directories.

**Test.** `test_bulk_exports_of_two_servers_in_one_directory_mix_no_patients` and the next two tests in
`tests/notes/test_fhir_patients.py`.
