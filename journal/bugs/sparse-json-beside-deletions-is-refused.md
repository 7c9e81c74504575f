# Sparse JSON beside a file of deletions is refused

- Found by: An independent test of the import fixes.
- Symptom: The first import fails if the notes omit a null status and have a field that the deletions lack.
- Cause: That field may be the renamed status.
- Open: The two cases look alike. Add an explicit null status to one note, once.
- Test: `test_sparse_json_is_accepted_beside_a_file_of_deletions` in `tests/notes/test_table_exports.py`.
