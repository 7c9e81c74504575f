# Requests accessed files on the event loop

- **Found by:** a review of the API code.
- **Symptom:** Not observed on a node. With the site directory on a hung file system, a status
  request or a handshake would stop votes and relaying.
- **Cause:** Both check the certificate files for a renewal, and the dashboard read its assets for
  each request.
- **Fix:** The assets are read at the start. The check runs in a thread, for which the loop waits at
  most 1 s, and not again while it is outstanding. The wait keeps a renewal effective for the very
  next handshake.
- **Cost:** A thread for each check. A file system that is slow but answers still delays the loop by
  up to 1 s for each check.
- **Test:** `tests/serving/test_hung_files.py`.
