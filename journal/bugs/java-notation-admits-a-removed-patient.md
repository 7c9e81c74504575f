# Java's `1.2345678E7` was another patient than 12345678

- Found by: An independent test of imports.
- Symptom: A removed patient's new note was stored.
- Cause: Only R's exponent notation was normalized.
- Fix: Java's is too, if it denotes an integer. Identifiers of earlier releases are converted.
- Cost: None.
- Test: `test_record_number_in_java_notation_stays_withdrawn` in `tests/notes/test_table_exports.py`.
