# Another default patient column admits a removed patient

- Found by: An independent test of imports.
- Symptom: The header changes from `mrn` to `patient_id`, with other numbers, and nothing asks.
- Cause: Only a table without any patient column is checked.
- Fix: The run asks if a known source differs only in that column, and no source of the prefix has the new name.
- Cost: A second source with otherwise equal columns needs `--patient-column` once, in a separate run for each name.
  The rule was undone once for this cost, and restored because the alternative is a leak.
- Open: Other columns change too, or another source already has the new name.
- Test: `test_similar_sources_alternate_after_one_answer` in `tests/notes/test_table_exports.py`.
