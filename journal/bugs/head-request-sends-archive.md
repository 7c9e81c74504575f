# HEAD sent the adapter archive

- **Found by:** an independent test of the API.
- **Symptom:** The next response on the connection was corrupt.
- **Cause:** aiohttp does not drop the explicit writes of a streamed response for HEAD.
- **Fix:** Streamed responses to HEAD end after their headers.
- **Cost:** None.
- **Test:** `test_head_response_has_no_body` in `tests/serving/test_slow_clients.py`.
