# The client waited at a hung site's list, and the follower repeated a withdrawn export

- **Found by:** an independent review of the fixes for withdrawals and clients.
- **Symptom:** `list_versions` and `export_best_version` waited the whole timeout at a hung site, while answers left it after 15 s.
  `export --follow` delivered nothing after a step that the client refused for its `values_hash`.
- **Cause:** The request for the list did not watch the polls. The refusal did not record the step, which the site kept listing.
- **Fix:** Lists watch the polls like other reads, and the refusal records the step as withdrawn.
- **Cost:** A client with several URLs polls them all when it lists versions.
- **Test:** `test_hung_first_site_is_left_when_versions_are_listed` in `tests/serving/test_hung_sites.py`, and
  `test_export_that_only_its_values_hash_shows_as_withdrawn_is_skipped` in `tests/serving/test_follower.py`.
