# Retries kept a hung inference worker alive

- **Found by:** an independent test of the API.
- **Symptom:** A stopped worker was never replaced while an analyst repeated one query at a time.
- **Cause:** Each first request reset the time of the last progress. Requests also accumulated
  without limit in the node's write buffer.
- **Fix:** Only a message from the worker counts as progress, and an idle worker is pinged.
  Completions are refused while 128 MiB of requests are unread.
- **Cost:** A ping every 10 s.
- **Test:** `test_hung_inference_worker_is_replaced` and
  `test_requests_to_a_hung_worker_do_not_accumulate` in `tests/workers/test_hung_workers.py`.
