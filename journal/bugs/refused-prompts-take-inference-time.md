# Refused prompts took most of the inference time

- **Found by:** an independent test of the API.
- **Symptom:** One key's over-long prompts slowed another key far beyond an equal share.
- **Cause:** Before every step, the worker tokenized at least one request of each key, free of
  charge.
- **Fix:** A key's next request is tokenized only after the other keys have had as much time as its
  earlier ones took.
- **Cost:** A key's long prompts start later on a busy worker.
- **Test:** `tests/workers/test_inference_worker.py`.
