# A JSON item's field replaced the patient of its wrapper

- Found by: An independent test of imports.
- Symptom: With `--patient-column id`, each note's `id` became a patient, and a removal erased another
  patient's note. A wrapper's retracted status was dropped in the same way.
- Cause: An item overwrote inherited fields of the same name.
- Fix: The run fails if the two name different patients, or if a current item's wrapper has a known retracted
  or draft status.
- Rejected: Asking about every differing value, because responses have their own `id` and `"status": "ok"`. An
  undeclared status of a wrapper therefore still yields to the item's.
- Failed attempt: Refusing every undeclared status of a wrapper stopped an ordinary export with `"status": "ok"`.
- Cost: Such an export must rename one field.
- Test: `test_item_and_wrapper_with_different_patients_are_refused` in `tests/notes/test_table_exports.py`.
