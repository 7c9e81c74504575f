# The removal of a former FHIR number without notes matches nothing

- Found by: A run of random FHIR exports.
- Symptom: A history changes a number without `use: old`. A later removal of the former number exits 1 and removes
  nothing.
- Cause: All documents take the latest number, and the former one may be a typing error.
- Open: Linking them could erase another patient, and asking would stop each import with a corrected number. The next
  import of that history asks.
- Failed attempt: Asking for `--moved-notes` about a former number without notes stopped first imports of one server's
  history that need no answer.
- Test: `test_removal_of_a_former_number_without_notes_finds_the_patient` in `tests/notes/test_fhir_patients.py`.
