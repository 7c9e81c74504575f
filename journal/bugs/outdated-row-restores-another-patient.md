# Restoring a refiled note readmitted its former patient

- Found by: An independent test of the importer.
- Symptom: A note was refiled from a patient who was then removed. `--restore-withdrawn` with both versions of the note also ended that removal, with exit status 0.
- Cause: The restoration used the patient of every row.
- Fix: It skips a row whose note now has another patient.
- Cost: One lookup for each row of a run with that option.
- Test: `test_outdated_row_of_a_restored_note_readmits_no_other_patient` in `tests/notes/test_restorations.py`.
