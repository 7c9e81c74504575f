# Idle connections kept their last response

- **Found by:** an independent test of the API.
- **Symptom:** 40 idle connections held 204 MB after their clients had read everything.
- **Cause:** aiohttp keeps the response object, with its body, until the next request.
- **Fix:** On every route, a body above 16 KiB is streamed from a response that does not hold it.
- **Cost:** None.
- **Test:** `test_idle_connection_keeps_no_response` in `tests/serving/test_slow_clients.py`.
