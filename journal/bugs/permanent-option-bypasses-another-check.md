# A nightly job's option answered another question

- Found by: A review of the import fixes.
- Symptom: `--trust-note-ids` let a prefixed identifier replace another system's note. `--deleted-notes erase` let an
  export without its status field erase all its notes.
- Cause: Both checks accepted an older question's option.
- Fix: Only `--allow-prefix-change` and `--allow-omitted-status` answer them. Neither is remembered.
- Cost: Two options.
- Test: `test_remembered_trust_does_not_confirm_a_prefix_collision` and
  `test_export_without_its_status_field_asks_before_it_retracts` in `tests/notes/test_table_exports.py`.
