# An older, more precise version replaced a note with a date

- Found by: An independent test of imports.
- Symptom: The earlier text of that day returned, with exit status 0.
- Cause: A note's time was stored without its precision.
- Fix: The end of its interval is stored. The run fails if it leaves the note changed by a row within that interval.
- Rejected: Doing so for a file that also has more precise times. Exporters omit zeros, or export a creation date
  until the first change, so such jobs would fail on ordinary nights.
- Cost: One row for each version with whole seconds or less precision. Fractions of a second, and the times of earlier
  releases, count as exact.
- Test: `test_version_within_the_time_of_a_stored_note_asks` in `tests/notes/test_version_precision.py`.
