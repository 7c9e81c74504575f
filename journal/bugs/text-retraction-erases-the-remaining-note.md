# A retraction without an identifier erased the remaining note

- Found by: An independent test of the import fixes.
- Symptom: Of two notes with one text, the second was lost after a change of the record number, or in a replaced
  directory.
- Cause: The match count depended on the record number. The match is arbitrary, and release 0.4.0 stored no count.
- Fix: Each remaining note has a copy of the count under its own identifier.
- Cost: One row for each such note.
- See also: [The replaced directory](replaced-directory-skips-the-remaining-note.md).
- Test: `test_text_retraction_under_a_changed_number_erases_no_further_note` in `tests/notes/test_table_exports.py`.
