# One answer decides a changed number and another server's equal id

- Found by: A run of random FHIR exports.
- Symptom: With two servers without `fullUrl` or prefixes, `same-patient` merges their patients, and `other-patient`
  splits the renumbered one. With `fullUrl` it takes a removed number.
- Cause: A run has one answer, and both pairs belong to one entry.
- Fix: The run fails, whatever the answer, if a Patient has an undecided former number in its own history and another from a
  different export. `--note-id-prefix` separates two servers. For one server, importing the earlier version alone gives
  each pair its own question.
- Cost: A further run in that case, even if both answers are equal.
- Test: `test_changed_number_can_be_confirmed_beside_an_unnamed_server` and the next two tests in
  `tests/notes/test_fhir_patients.py`.
