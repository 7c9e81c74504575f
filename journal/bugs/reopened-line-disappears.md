# A stored line disappeared while it was a draft

- Found by: A reading of the importer's documented limits.
- Symptom: The signed lines of the note replaced its text.
- Cause: The store did not know where a note's rows end.
- Fix: It records the ends, and a draft of the next row keeps the stored rows from there on. Comparing prefixes was
  tried first, and dropped a signed correction that deleted a row's last line.
- Test: `tests/notes/test_wrong_erasures.py` and `tests/notes/test_nightly_exports.py`.
- Cost: One small row for each text with several rows. A note of an earlier release gets it with its next export.
