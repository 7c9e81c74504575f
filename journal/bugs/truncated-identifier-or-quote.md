# A truncated note identifier or escaped quote destroyed a stored text

- Found by: An independent test of the import fixes.
- Symptom: A CSV file that ended in 12 instead of 124 replaced note 12. One that ended within an escaped quote
  shortened its note.
- Cause: Only text and patient cells were checked, and any final quote counted as a terminator.
- Fix: The run also fails if an unterminated identifier replaces or retracts another text, or if the stored
  text continues with a quote.
- Cost: A complete file with such a last row needs a final line break.
- Test: `test_truncated_identifier_or_escaped_quote_changes_no_note` in `tests/notes/test_table_exports.py`.
