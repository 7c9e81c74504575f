# Another patient's retracted text hid a correction

- Found by: An independent test of the import fixes.
- Symptom: A correction with only the date of its retraction was skipped without a question.
- Cause: Its text was compared with the retracted texts of all patients.
- Fix: It is compared with those of its own patient.
- Cost: That question.
- Test: `test_coarse_correction_with_another_patients_retracted_text_asks` in `tests/notes/test_version_precision.py`.
