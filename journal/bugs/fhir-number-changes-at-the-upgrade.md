# A FHIR number that changes at the upgrade is missed

- Found by: An independent test of the import fixes.
- Symptom: The patient becomes two units, and a removal of the new number leaves the earlier notes.
- Cause: Release 0.4.0 stored no record number for a Patient id.
- Open: The store lacks the evidence. Import the last export of all Patients again after the upgrade.
- Test: `test_number_that_changes_in_the_first_export_after_the_upgrade_asks` in `tests/notes/test_fhir_patients.py`.
