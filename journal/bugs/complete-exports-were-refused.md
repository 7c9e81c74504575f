# Complete exports were refused

- Found by: An independent test of the import fixes.
- Symptom: Without final line breaks, repeating a directory with an addendum failed, as did a changed record
  number. The answer Nan failed a stored example.
- Cause: The truncation check ignored the other rows of the run, and markers ignored case.
- Fix: A later row for the note, or an earlier move between the same patients, settles the last row. Nan is an
  answer.
- Cost: None. A title that looks like a row still needs `--header-line` in each run, and a single move in an
  unterminated cell needs a line break.
- Test: `test_other_rows_confirm_an_unterminated_row` in `tests/notes/test_table_exports.py`.
