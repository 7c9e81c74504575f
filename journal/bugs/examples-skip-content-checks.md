# Serialized messages and markup were stored as examples

- Found by: An independent test of imports.
- Symptom: A list of messages in a CSV cell became the literal answer. So did HTML, RTF and `#REF!`.
- Cause: Only plain notes had content checks.
- Fix: Serialized messages, HTML, RTF and PDF need `--allow-markup`. An exporter's marker is a bad row.
  Retractions and removals skip these checks.
- Rejected: Decoding the cell, which is a guess and changes stored digests. Refusing XML or `None`, which are
  usual answers.
- Cost: Examples with HTML need the option.
- Test: `test_example_with_serialized_messages_or_markup_is_refused` in `tests/notes/test_table_exports.py`.
