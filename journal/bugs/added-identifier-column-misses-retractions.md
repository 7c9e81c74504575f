# A column of identifiers that was added with a nightly export missed the stored notes

- Found by: An independent test of the importer.
- Symptom: A retraction by identifier erased nothing, and an amendment was stored beside the old text, with exit status 0.
- Cause: Only a change from one column to another was checked.
- Fix: The run that adds the column is refused if a note of the source is left without an identifier. A full export gives each its identifier, and `--snapshot` erases the rest.
- Cost: One full export. A directory that got the column from an earlier release is not checked; a `--snapshot` repairs it.
- Test: `test_added_identifier_column_needs_a_full_export` in `tests/notes/test_contract_changes.py`.
