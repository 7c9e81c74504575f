# Examples with text parts changed their split in a new directory

- Found by: An independent test of the upgrade.
- Symptom: Of 208 held-out examples without a patient, 186 were trained.
- Cause: The inherited split had the digest of the text as release 0.4.0 joined it.
- Fix: The current form takes the split of that form.
- Cost: Two lookups for each such example.
- Test: `test_example_with_text_parts_keeps_its_split_in_a_replaced_directory` in `tests/notes/test_table_exports.py`.
