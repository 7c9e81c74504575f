# An older, more precise version replaces a note with a date

- Found by: An independent test of imports.
- Symptom: The earlier text of that day returns, with exit status 0.
- Cause: A note's time is stored without its precision.
- Failed attempt: The end of its interval was stored, and a differing row within it failed the run. An independent
  test showed that this stopped ordinary exports that omit zero seconds, and that `--ignore-versions` as the answer
  reverted other notes. It was undone.
- Test: The expected failure `test_version_within_the_time_of_a_stored_note_asks` in
  `tests/notes/test_version_precision.py`.
