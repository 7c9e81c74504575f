# Log-probabilities escaped the CPU limit

- **Found by:** an independent test of the API.
- **Symptom:** Requests with 32 choices and 20 log-probabilities took over twice
  `api.max_cpu_share`.
- **Cause:** They were formatted in threads, which the throttle does not measure.
- **Fix:** They are encoded on the event loop, 16 tokens at a time, in the time slices of their key.
  The throttle's job thread was not used, because one large answer would delay those of all other
  keys.
- **Cost:** Large answers take longer.
- **Test:** `test_logprobs_are_encoded_within_the_cpu_share` in
  `tests/serving/test_slow_clients.py`.
