# `doctor` waited without limit for a silent model hub

- **Found by:** a review of model loading, then a test.
- **Symptom:** The download never ended when a hub or proxy accepted the connection and sent nothing.
- **Cause:** The hub library has timeouts for files, but passes `timeout=None` for metadata. That
  overrides a default timeout of its HTTP client.
- **Fix:** A request hook applies `HF_HUB_DOWNLOAD_TIMEOUT` (10 s) to each request without a timeout,
  in every command and worker that downloads a model.
- **Cost:** A mirror that is silent for longer needs a higher value.
- **Test:** `tests/admin/test_model_download.py`.
