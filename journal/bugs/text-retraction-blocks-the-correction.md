# A retraction without an identifier blocked the correction

- Found by: An independent test of the import fixes.
- Symptom: Without versions, the corrected text of the erased note was skipped.
- Cause: An earlier fix recorded the retraction for every text of the erased identifier.
- Fix: Without versions, it is recorded for that identifier and text only.
- Cost: A still older text looks like the correction, so [the run asks](repeated-import-restores-an-earlier-text.md).
- Test: `test_correction_follows_a_text_retraction` in `tests/notes/test_table_exports.py`.
