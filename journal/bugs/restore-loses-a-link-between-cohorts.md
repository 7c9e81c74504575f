# A restore that lost a source's link gave a patient a second budget

- Found by: A reading of the documented limits.
- Symptom: The linked number counted as new again, and no import id was missing.
- Cause: Only the notes directory had the links of a source.
- Fix: The site's list has each number that shares the arrival of an earlier import's patient.
- Test: `tests/notes/test_arrivals.py`.
- Cost: One entry in the list for each such number.
