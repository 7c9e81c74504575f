# Answers about columns crossed prefixes

- Found by: An independent test of notes.
- Symptom: After one source was imported with `--patient-column ''`, another could lose its patient
  column silently.
- Cause: Column roles were stored without the prefix, and an empty role held for any subset of the
  columns.
- Fix: All column answers belong to a prefix. Those of 0.4.0 still apply to every prefix, because
  existing jobs rely on them. An absent patient column is not inherited by a table that may be a
  source with patients.
- Cost: The first import under a new prefix asks about its columns.
- Test: `tests/notes/test_source_answers.py::test_absence_of_patients_belongs_to_its_source` and
  `test_each_prefix_has_its_own_column_roles`.
