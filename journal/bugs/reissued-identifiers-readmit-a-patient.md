# A removed patient's texts returned with a new number and new identifiers

- Found by: An independent test of the importer.
- Symptom: After a merge that changed both, all texts were stored again.
- Cause: Shared texts made a pair only for rows without identifiers.
- Fix: New notes are compared with every text that a removed patient has had, and a removal looks for a number that
  already has two of its texts. One text that was reissued before the removal stays open: the store equals one with a
  template of two patients.
- Test: `tests/notes/test_returning_patients.py`.
- Cost: A question for a template that only a removed patient and one other have, if either has at most two notes. Each
  import scans the digests once more.
