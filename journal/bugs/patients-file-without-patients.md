# A nightly removal failed on every night without withdrawals

- **Found by:** an independent test.
- **Symptom:** `data remove --patients-file` with no identifier in the file exited 1, and asked for `--patients-file`.
- **Cause:** An empty list counted as an omitted option.
- **Fix:** A file with only a header line succeeds and adds no removal. A blank file as the only request still fails,
  and the error names the cause and the header. A failed `query > FILE` leaves such a file, and success would hide
  that withdrawn patients are still stored.
- **Failed attempts:** None.
- **Cost:** A job whose list can be empty must write a header.
- **Test:** `test_list_without_patients_succeeds_only_with_a_header` in `tests/notes/test_store.py`.
