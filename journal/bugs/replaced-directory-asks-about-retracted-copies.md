# A new directory asks although both copies are retracted

- Found by: An independent test of the import fixes.
- Symptom: The run asks for `--deleted-notes`, and `keep` restores a retracted note.
- Cause: The copy that the replaced directory still had counted as missing, even if the export retracted it.
- Fix: A copy that is retracted by its identifier is not missing.
- Open: Two retractions by text above their notes still ask, because only the latest is stored. `erase` is correct.
- Test: `test_replaced_directory_does_not_ask_if_a_retraction_names_the_remaining_copy` in
  `tests/notes/test_table_exports.py`.
