# Adding a version format discarded the stored versions

- Found by: An independent test of the importer.
- Symptom: After one night with another date format, each later amendment and retraction asked.
- Cause: Any change of the format counted as a change of the scale.
- Fix: A first format keeps the times and reads the stored numbers again, unless it gives an ISO time another meaning.
- Test: `tests/notes/test_contract_changes.py`.
- Cost: One pass over the source's numeric versions.
