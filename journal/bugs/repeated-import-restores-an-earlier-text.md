# A repeated import restored the earlier text of a retracted note

- Found by: An independent test of the import fixes.
- Symptom: A directory without versions had a note, its amendment, and a retraction without an identifier. Its second
  import stored the first text.
- Cause: To admit corrections, such a retraction was recorded for one text only.
- Fix: Another text under the erased identifier asks for `--deleted-notes`, because it may be older or the correction.
  Both answers are remembered.
- Cost: One question for each such text, even in an unchanged directory.
- Test: `test_repeated_directory_restores_no_earlier_text_of_a_retracted_note` in `tests/notes/test_table_exports.py`.
