# A removal erased a second patient after a merge was undone

- Found by: An independent test of the importer.
- Symptom: The FHIR Patients had no `meta.lastUpdated`, so their link was permanent. A tie, a link in the future and an
  export of only one side did the same.
- Cause: Only a later version ended a link.
- Fix: A later run drops a link that no version orders, and asks before it returns. If the statement may be abridged or
  one-sided, the numbers stay one unit and their removal asks.
- Test: `tests/notes/test_wrong_erasures.py`.
- Cost: One question when such a patient is removed.
