# A replacing directory dropped a doubtful retraction

- Found by: An independent test of the importer.
- Symptom: A retraction with an earlier local time arrived after its note, so the run asked and withheld the note. The same files, prepared into a replacing directory, gave exit status 0 with the note in training.
- Cause: The question depends on which change arrived first. The new directory has no live heads, so both seemed to arrive at once.
- Fix: A note without heads whose text is in the inherited history has arrived earlier.
- Cost: The new directory also asks if a note was deleted and inserted with its old text since the previous directory's last import.
- Test: `test_replacing_directory_asks_about_a_doubtful_retraction` in `tests/notes/test_unreliable_versions.py`.
