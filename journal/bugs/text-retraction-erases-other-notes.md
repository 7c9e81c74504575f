# A retraction without an identifier erased other notes

- Found by: An independent test of the import fixes.
- Symptom: Each repetition of a file erased one more note with the same patient and text. A retraction that
  came first excluded every earlier such note.
- Cause: The retraction matched by text in every run. Since the fix that records it for the erased identifier,
  the export no longer added that note again.
- Fix: The store counts the identified notes that the retraction has matched: one for each such row of a file.
  If a repeated retraction has no version or no recorded match, the run asks before it erases a note that the
  run has not listed.
- Failed attempt: Keying the count by the row's version missed the floats that release 0.4.0 stored.
- Cost: That question, and one row per such retraction. Equal retractions in two files count as one.
- Test: `test_repeated_text_retraction_erases_no_further_note` in `tests/notes/test_table_exports.py`.
