# A log beside a FHIR snapshot erased the table source

- Found by: An independent test of the importer.
- Symptom: The question named no source, and its advice erased every note of the table.
- Cause: Any JSON object that was no resource opened the table source, and a snapshot covered every opened source.
- Fix: Beside another source's rows, a source without rows is no part of the snapshot. The question names each source.
- Test: `tests/notes/test_wrong_erasures.py`.
- Cost: An empty snapshot of one source needs a run of its own.
