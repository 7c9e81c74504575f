# One answer decides a changed number and another server's equal id

- Found by: A run of random FHIR exports.
- Symptom: With two servers without `fullUrl` or prefixes, `same-patient` merges their patients, and `other-patient`
  splits the renumbered one. With `fullUrl` it takes a removed number.
- Cause: A run has one answer, and both pairs belong to one entry.
- Open: A fix needs an answer for each pair. Give each server its own `--note-id-prefix`.
- Test: `test_changed_number_can_be_confirmed_beside_an_unnamed_server` in `tests/notes/test_fhir_patients.py`.
