# The load watchdog killed a slow but steady download

- **Found by:** an independent test of the fix for [a hung load](worker-hangs-while-loading.md).
- **Symptom:** At 256 kbit/s, a model's download restarted every minute and never finished.
- **Cause:** Progress was measured only in CPU time, of which such a download uses too little.
- **Fix:** 30 wakeups of the worker's threads within 60 s also count as progress. `/proc/PID/io` does
  not count `recv`, and is unreadable for a process that disables core dumps.
- **Cost:** A worker that polls forever, as for a stale lock, is replaced only after 12 hours.
- **Test:** `test_worker_that_receives_data_slowly_is_not_stalled` in
  `tests/workers/test_hung_workers.py`.
