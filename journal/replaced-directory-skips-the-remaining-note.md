# A replaced directory skipped the note that a retraction of its text had left

- Found by: An independent test of the import fixes.
- Symptom: Two notes of a patient had one text, and a retraction had no identifier. The new directory omitted the
  remaining note.
- Cause: The retraction erased an arbitrary match. One that release 0.4.0 had applied was applied again.
- Fix: A retraction that leaves another match fails the run, unless `--double-entries keep` declares them copies. A
  new directory records the remaining notes and stores them. It asks if the erased note arrives instead.
- Rejected: Refusing without any answer, which would stop a source without identifiers in its retractions for good.
- Cost: One question for each such retraction, and a row for each match.
- Open: After that answer, an equal retraction in a later run has the same bytes as a repeated import, which must
  change nothing.
- Test: `test_replaced_directory_keeps_either_note_after_a_text_retraction` in `tests/notes/test_table_exports.py`.
