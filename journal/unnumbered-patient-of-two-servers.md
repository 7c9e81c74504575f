# A merged Patient without a number takes another server's

- Found by: A run of random FHIR exports.
- Symptom: Exports of two servers without `fullUrl` in one directory merge two patients without a question. A removal
  then erases both.
- Cause: The check for ambiguous references compares record numbers, and this Patient has none.
- Open: No fix was attempted. Exports of one server that undid a merge look alike. Give each export its own directory.
- Test: `test_merged_patient_without_a_number_takes_none_of_another_server` in `tests/notes/test_fhir_patients.py`.
