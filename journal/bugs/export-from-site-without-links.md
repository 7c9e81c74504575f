# A site without links refused every export

- **Found by:** a review of the runbook for a lost CA.
- **Symptom:** A site that restarts with expired certificates never catches up, so the model could
  not be saved.
- **Cause:** A pinned download waited for the site to catch up, although it makes no claim to be the
  newest.
- **Fix:** Such a site serves a pinned download of a version that it stores, unless it was removed
  or knows of two histories. The refusal of an unpinned one names `--step`.
- **Cost:** The download starts only after the wait for catching up has timed out.
- **Test:** `test_site_that_cannot_catch_up_exports_only_a_pinned_step` in
  `tests/serving/test_client.py`.
