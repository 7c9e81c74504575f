# A placeholder record number merged all patients

- Found by: An independent test of note imports.
- Symptom: One export with the same record number in every row merged 50 patients permanently. Removing one erased them all.
- Cause: Each patient whose notes had all moved was merged without regard to the others that moved to that number.
- Fix: If all notes of three or more patients move to one number in a run, it asks for `--moved-notes` and advises correcting
  the export. Two patients still merge unasked, because an ordinary merge under a new number is the same.
- Cost: One question for a real merge of that many numbers.
- Test: `test_move_of_three_patients_to_one_number_asks` in `tests/notes/test_misfiled_notes.py`.
