# A new identifier column doubled every note

- Found by: An independent test of the importer.
- Symptom: After the documented `--replace-answers`, each note was stored twice, and a retraction erased one copy.
- Cause: Nothing related the new identifiers to the stored ones.
- Fix: The run needs `--snapshot` if the new column matches no stored note, or if its new identifiers have stored texts.
- Test: `tests/notes/test_contract_changes.py`.
- Cost: A source without versions whose night mostly repeats texts for the same patients needs `--trust-note-ids` once.
