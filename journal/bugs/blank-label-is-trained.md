# A blank label and partly null template options were trained

- Found by: An independent test of imports.
- Symptom: Both examples were stored, although the manual says that they fail the run.
- Cause: A blank cell counted as null, and only the last field of an object was checked.
- Fix: A blank label fails the run, and so does any field of such an object that has a value.
- Cost: Examples without a label need a null or a true one.
- Test: `test_blank_label_or_partly_null_template_options_are_refused` in `tests/notes/test_table_exports.py`.
