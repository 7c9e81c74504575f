# A second system or server changed the first one's notes without a question

- Found by: A reading of the documented limits.
- Symptom: A retraction with another patient and text erased the note with its identifier. A document with a lower
  `versionId` replaced one. Two servers' `Patient/1` became one unit.
- Cause: Only the texts and patients of current rows were compared.
- Fix: The first two ask about the identifier. A Patient whose id is stored with only other identifier systems refuses
  the run.
- Exception: The next version of the same record may replace all its identifiers.
- Test: `tests/notes/test_wrong_erasures.py`.
- Cost: A row for each identifier system of each Patient, unless the source has `--patient-system` or `--unique-ids`.
