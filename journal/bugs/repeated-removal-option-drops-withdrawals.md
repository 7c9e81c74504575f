# A repeated option of `data remove` dropped withdrawals

- **Found by:** an independent test of the clients.
- **Symptom:** With two `--patients-file` options, the command exited 0 and kept the first file's patients. With two
  values of `--note-id-prefix`, the last applied to every `--note-id`, which could erase another system's note.
  A blank list beside another request went unreported.
- **Cause:** The parser keeps the last value of a single-value option.
- **Fix:** Every list is read, each with its own header. A blank one gives exit status 1 after the other requests are
  applied. Different values of any single-value option are refused before anything is removed.
- **Failed attempts:** None.
- **Cost:** A script can no longer override an option of `data remove` by repeating it.
- **Test:** `test_every_patients_file_is_applied` and `test_removal_refuses_conflicting_option_values` in
  `tests/notes/test_store.py`.
