# `data remove --notes` exited 0 and left a requested note

**Found.** An independent reading of the removal, confirmed by two runs.

**Cause.** A row without an identifier or a usable text was listed as a problem, but counted as no request.
With a forgotten `--note-id-prefix`, a row erased the same patient's note with that number from another system.

**Fix.** The first gives exit status 1 after the other requests are carried out. The second stores no change and
asks, if the row's text is that of another note of the patient.

**Cost.** A file with such bad rows needs `--skip-bad-rows` for exit status 0. An old row of a copy that was
amended since needs `--note-id`.

**Test.** `test_row_that_names_no_note_is_reported_after_the_other_requests` and
`test_row_with_the_identifier_of_one_note_and_the_text_of_another_asks` in `tests/notes/test_removal_scope.py`.
