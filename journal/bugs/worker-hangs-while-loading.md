# A worker that hung while loading was never replaced

- **Found by:** independent tests of privacy and of deployment.
- **Symptom:** After one unanswered hub request, the site stayed at "loading" with no error.
- **Cause:** Both watchdogs started only once the worker was ready.
- **Fix:** A loading worker is killed after 60 s with less than 0.05 s of CPU time, or after 12
  hours. A short fixed deadline would never let a large download finish.
- **Cost:** A model directory that stalls for 60 s restarts the load.
- **Test:** `test_worker_that_hangs_while_loading_is_replaced` in
  `tests/workers/test_hung_workers.py`.
