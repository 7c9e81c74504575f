# A renamed JSON status kept a retracted note if current notes had `""` or `"N"`

- Found by: An independent test of the import fixes.
- Symptom: With `--ignore-other-columns`, the run succeeded and the note stayed.
- Cause: The exemption for sparse exports applied to every run without a JSON null in the status field.
- Fix: Any explicit status that means current also ends the exemption.
- Cost: Beside such a status, an object with a new flag such as `"cosigned": "Y"` needs an explicit status once.
- Test: `test_status_field_renamed_beside_a_current_status_is_asked_about` in `tests/notes/test_table_exports.py`.
