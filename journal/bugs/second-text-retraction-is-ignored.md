# A second retraction without an identifier was ignored

- Found by: An independent test of the import fixes.
- Symptom: Two notes of a patient had one text and a retraction each. One stayed, with exit status 0.
- Cause: Equal retractions counted as repetitions, and only the latest of several applied to later rows.
- Fix: The run asks if no version orders a note that came after the first match, if that match was in another file of
  the run, or if a new note precedes a text with several retractions.
- Cost: Those questions, and a row for each note that remains beside a match.
- Open: An equal retraction in a later run still counts as a repetition.
- Test: `test_second_text_retraction_asks_once` in `tests/notes/test_table_exports.py`.
