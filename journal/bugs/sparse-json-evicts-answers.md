# Sparse JSON evicted the answers of other sources

- Found by: An independent test of imports.
- Symptom: After an export with 11 optional fields, the directory forgot `--patient-system`, and stored a removed
  patient's new note.
- Cause: Each set of fields is a table, and only the newest 1,024 tables and sources were kept.
- Fix: At that count, a new entry replaces only one with similar fields and the same prefix, roles and answers.
- Cost: The lists can exceed that count. Such an export is still slow, unless it has explicit nulls.
- Test: `test_sparse_json_evicts_no_answer_of_another_source` in `tests/notes/test_table_exports.py`.
