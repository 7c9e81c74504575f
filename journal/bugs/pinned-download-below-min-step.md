# A pinned download ignored the minimum step

- **Found by:** an independent test of the API.
- **Symptom:** `/v1/versions/0/adapter.zip` with `X-Parallax-Min-Step: 5` gave 200.
- **Cause:** Only completions compared the pinned step with the minimum.
- **Fix:** Both routes call `check_pinned_step`, and answer 400.
- **Cost:** None.
- **Test:** `test_pinned_download_respects_min_step` in `tests/serving/test_client.py`.
