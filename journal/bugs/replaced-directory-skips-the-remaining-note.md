# A replaced directory skipped the note that a retraction of its text had left

- Found by: An independent test of the import fixes.
- Symptom: Two notes of a patient had one text, and a retraction had no identifier. The new directory omitted the
  remaining note.
- Cause: The retraction erased an arbitrary match. One that release 0.4.0 had applied was applied again.
- Fix: A retraction that leaves another match fails the run without `--retract-any-copy`. A new directory records the
  remaining notes, and asks before it skips their text.
- Failed attempts: Storing the remaining notes unasked kept one whose retraction 0.4.0 had missed. `--double-entries
  keep` as the answer also admitted another patient's removed text. An independent test found both.
- Cost: One question for each such retraction, and a row for each match.
- Open: After that answer, an equal retraction in a later run has the same bytes as a repeated import, which must
  change nothing.
- Test: `test_replaced_directory_keeps_either_note_after_a_text_retraction` and
  `test_replaced_directory_applies_an_unmatched_text_retraction` in `tests/notes/test_table_exports.py`.
