# One key could hold all four downloads

- **Found by:** a review of the API code, then a test.
- **Symptom:** Other keys got 429 for as long as one key read four downloads slowly or repeated them.
- **Cause:** The four slots were a semaphore that did not distinguish keys.
- **Fix:** A fifth download still gets 429. If its key has none, the next free slot is reserved for
  30 s, and a download that has run for 60 s is aborted if its key has several.
- **Cost:** The aborted download must be repeated. A key's only download is never aborted this way.
- **Test:** `tests/serving/test_downloads.py`.
