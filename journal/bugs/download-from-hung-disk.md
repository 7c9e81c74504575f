# A download waited without limit for a hung temporary directory

- **Found by:** a review of the API code, then a test.
- **Symptom:** The client got neither data nor an error, and kept its download slot.
- **Cause:** Writing and reading the temporary archive had no timeout. Reads of weights and of the
  ledger already fail after 30 s: see [slow and hung disks](slow-and-hung-disks.md).
- **Fix:** An archive that is not ready in 100 s gives 503. A read that takes 30 s closes the
  connection. Those reads have four threads of their own, so retries cannot occupy the node's.
- **Cost:** An archive that takes longer to write needs a retry.
- **Test:** `tests/serving/test_downloads.py`, for both directories.
