# Members could see which imports retracted a note

- Found by: An independent test of the privacy budget.
- Symptom: The site sent a new reservation after exactly the nights with a retraction.
- Cause: An erased note leaves a row in `units`, and each new row gave the import an id.
- Fix: An import gets an id only if a patient beyond the last id has notes. Its test also showed that two retractions
  without a text counted as a shared text, which made a new patient old.
- Test: `tests/notes/test_arrivals.py`.
- Cost: None.
