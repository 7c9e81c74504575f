# One cut cell replaced the rest of its note

- Found by: An independent test of the importer.
- Symptom: Fewer than ten truncated texts, as from a spreadsheet, were stored as amendments.
- Cause: The guard only counted.
- Fix: A text asks if it ends at a known cell size, within a sentence of the stored text, or after the note's first row.
- Test: `tests/notes/test_wrong_erasures.py`.
- Cost: `--allow-erasing` for an author who deletes the end of the last sentence. Cuts below 255 bytes are still only
  counted.
