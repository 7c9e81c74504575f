# A spreadsheet's `1E+11` merged all patients

- Found by: An independent test of imports.
- Symptom: Fifty record numbers became one patient, whose removal erased all their notes.
- Cause: The check for rounded identifiers required a decimal point.
- Fix: With a capital E, it requires none. R's exact `1e+11` is still a number.
- Cost: None.
- Test: `test_identifier_that_is_rounded_to_one_digit_is_refused` in `tests/notes/test_table_exports.py`.
