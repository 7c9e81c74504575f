# An answer about a removed FHIR number erased another patient

- Found by: A run of random FHIR exports.
- Symptom: The question counted one move. `--moved-notes same-patient` also erased another server's Patient with that
  id, or the holder of a number that an earlier version had by mistake.
- Cause: The answer withdrew the new number. That turned further pairs into questions, which the same answer decided
  unseen.
- Fix: Such pairs are discarded before the answer applies, if the former number may be another named server's or is
  another Patient's.
- Cost: The next run with that Patient asks about the discarded pair. Until then, a former number without notes may not
  be withdrawn.
- Test: `test_answer_about_a_removed_number_keeps_another_servers_patient` in `tests/notes/test_fhir_patients.py`.
