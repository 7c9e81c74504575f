# Log-probabilities escaped the CPU limit

- **Found by:** an independent test of the API.
- **Symptom:** Requests with 32 choices and 20 log-probabilities took over twice
  `api.max_cpu_share`.
- **Cause:** They were formatted in threads and decoded outside any time slice, so the throttle
  measured neither.
- **Fix:** They are encoded on the event loop, 16 tokens at a time, in the time slices of their key.
  That alone left 0.38 of a core against the limit of 0.25, so the worker's replies are read in time
  slices too.
- **Cost:** Large answers take longer, and the worker waits while the API is at its limit.
- **Test:** `test_logprobs_are_encoded_within_the_cpu_share` in
  `tests/serving/test_slow_clients.py`, and `test_replies_are_read_only_in_time_slices` in
  `tests/workers/test_inference_client.py`.
