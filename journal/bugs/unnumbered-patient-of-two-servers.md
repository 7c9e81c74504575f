# A merged Patient without a number takes another server's

- Found by: A run of random FHIR exports.
- Symptom: Exports of two servers without `fullUrl` in one directory merge two patients without a question. A removal
  then erases both.
- Cause: The check for ambiguous references compares record numbers, and this Patient has none.
- Fix: If a reference may mean a Patient with a number or an unrelated one that is `replaced-by` another and has none, a
  subject fails the run and a link asks for `--moved-notes`. A subject is accepted if the id had that number before the merge too.
- Cost: One server that undid such a merge needs a directory for each export, unless the run has a version from before the merge.
- Test: `test_merged_patient_without_a_number_takes_none_of_another_server` and the next two tests in
  `tests/notes/test_fhir_patients.py`.
