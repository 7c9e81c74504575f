# The client repeated a slow read without end

- **Found by:** an independent test of the API.
- **Symptom:** On a slow link, `query` ignored `--timeout`, and `export` kept every download on
  disk.
- **Cause:** A read is repeated if another process has raised the stored step meanwhile. That loop
  had no bound.
- **Fix:** At most three reads for each site, which share its timeout. Each download replaces the
  last. The error advises `--step`.
- **Cost:** Such a read fails. Returning its result would show an older version than the user has
  seen.
- **Test:** `test_read_that_is_always_overtaken_ends_with_an_error` and
  `test_repeated_read_shares_the_timeout_of_the_first` in `tests/serving/test_client.py`.
