# A run on the same model made earlier versions unqueryable

- **Found by:** an independent test of the API.
- **Symptom:** After `start-run` on a later day, a pin of a retained version got 409 `earlier_run`.
- **Cause:** The site compared whole model entries, which include the date for the chat template, the probes and the path.
- **Fix:** It compares the files and the adapter settings. A new run also inherits the date, so earlier versions get the same prompts.
- **Cost:** If release 0.6.0 started the run, an earlier version's chat template gets that run's date.
- **Test:** `tests/serving/test_pinned_versions.py`, and `test_run_keeps_the_date_of_the_chat_template` in `tests/admin/test_start_run.py`.
