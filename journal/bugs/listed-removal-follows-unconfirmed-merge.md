# A removal from the list followed an unconfirmed merge

- Found by: A reading of the code.
- Symptom: A patient was removed in one directory. Another directory, which had merged them because
  of one note, erased both patients.
- Cause: Only `data remove` checked for unconfirmed merges.
- Fix: Applying the list undoes the merge and suspends the other patient.
- Cost: That patient's notes stay stored but unused until an import names them and asks.
- Test: `tests/notes/test_misfiled_notes.py::test_removal_in_another_directory_confirms_no_merge`.
