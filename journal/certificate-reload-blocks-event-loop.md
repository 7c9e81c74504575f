# Requests accessed files on the event loop

- **Found by:** a review of the API code.
- **Symptom:** Not observed on a node. With the site directory on a hung file system, a status
  request or a handshake would stop votes and relaying.
- **Cause:** Both check the certificate files for a renewal, and the dashboard read its assets for
  each request.
- **Fix:** The assets are read at the start. The check runs in a thread, for which the loop waits at
  most 1 s, and not again while it is outstanding. The wait keeps a renewal effective for the very
  next handshake.
- **Cost:** A thread for each check. On a slow file system the checks share a wait budget of 1 s plus
  5% of the time, and a renewal can take effect one check later.
- **Open:** The first check of a hung directory delays the loop by 1 s
  (`test_first_hung_check_does_not_block`).
- **Test:** `tests/serving/test_hung_files.py`.
