# The best version of a run was deleted during the next run

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After `start-run` and `pin-texts` in one push, or after the first rollback of the new run, no site had the previous run's
  best version.
- **Cause:** The old run's last step was judged on the new texts, which made step 0 `best`, and the run's first record dropped the best of
  the former texts. A rollback dropped it too. One field held both the previous run's best and the one that a rollback discarded.
- **Fix:** A run keeps the best version on every loss source, and a rollback the last one that it discards. The review's new field
  `earlier_bests` takes those of earlier runs.
- **Cost:** Up to three more files, and about 110 bytes in each record for each of them.
- **Test:** `test_best_on_the_previous_texts_stays` and `test_best_of_the_previous_run_outlives_the_next_order` in
  `tests/evaluation/test_kept_versions.py`.
