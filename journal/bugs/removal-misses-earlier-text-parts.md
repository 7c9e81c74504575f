# A removed example with text parts returned with a backup of 0.4.0

- Found by: An independent test of the upgrade.
- Symptom: `data erase` kept it in the restored directory.
- Cause: The site's list had only the current form of its text.
- Fix: Removing such a row without an identifier lists both forms, and `--restore-withdrawn` clears both.
- Cost: Twice the entries for such a removal.
- Test: `test_removed_example_with_text_parts_is_erased_in_an_earlier_backup` in `tests/notes/test_table_exports.py`.
