# A number with thousands separators readmitted a removed patient

- Found by: An independent test of the importer.
- Symptom: `1,234,567` and `="1234567"` became other patients and notes, so a removal and a retraction missed them.
- Cause: The contract did not have the identifiers' format.
- Fix: A source refuses a new format. Across sources, and in a removal, two spellings of one number are a question.
  Normalizing them was rejected: it would change the digests of sources that always had such numbers, and `1.234` is an
  identifier of its own.
- Test: `tests/notes/test_returning_patients.py` and `tests/releases/test_notes_0_6_0.py`.
- Cost: A source with several formats needs `--replace-answers` once. Once a patient is removed, each new number costs
  up to ten more hashes.
