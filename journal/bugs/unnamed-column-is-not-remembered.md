# An unnamed CSV column was asked about in every run

- Found by: An independent test of imports.
- Symptom: A nightly export of pandas or R always needed `--ignore-other-columns`.
- Cause: Blank names were dropped before the comparison.
- Fix: A table remembers the count of its unnamed columns.
- Rejected: Keeping blank names in `fold_names`, which would change the keys of stored sources.
- Cost: A table of an earlier release asks once more.
- Test: `test_unnamed_columns_are_remembered_by_their_count` in `tests/notes/test_table_exports.py`.
