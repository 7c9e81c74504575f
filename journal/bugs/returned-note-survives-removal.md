# A returned note survived its patient's removal

- Found by: An independent test of notes.
- Symptom: A patient's only note was misfiled and later corrected. Removing the patient with
  `--moved-notes other-patient` erased nothing.
- Cause: Both numbers named one unit, so the correction counted as a duplicate, and undoing the
  merge moved no note.
- Fix: The site's list records each note whose latest row names the former number of an unconfirmed
  merge. Undoing the merge moves those notes, also in a restored backup.
- Cost: A new kind of entry in the list. Imports ask nothing more.
- Test: `tests/notes/test_misfiled_notes.py::test_undone_merge_gives_each_note_its_latest_number`.
