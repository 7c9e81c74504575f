# A trainer that hung in a cancelled visit was not killed

- **Found by:** a review of the worker code.
- **Symptom:** The trainer stayed ready, and the site's next visit hung too.
- **Cause:** Cancelling a visit cancelled its watchdog.
- **Fix:** The watchdog runs until the worker replies.
- **Cost:** None.
- **Test:** `test_trainer_that_hangs_in_a_cancelled_visit_is_replaced` in
  `tests/workers/test_hung_workers.py`.
