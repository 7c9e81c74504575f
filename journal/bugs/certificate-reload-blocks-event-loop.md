# Requests accessed files on the event loop

- **Found by:** a review of the API code.
- **Symptom:** Not observed on a node. With the site directory on a hung file system, a status
  request or a handshake would stop votes and relaying.
- **Cause:** Both check the certificate files for a renewal, and the dashboard read its assets for
  each request.
- **Fix:** The assets are read at the start. The check runs in a thread. Only the connection or request that
  needs it waits, for at most 1 s after the check's start, so a renewal applies to the very next handshake.
- **Failed attempt:** The event loop first joined the thread, within a wait budget. A hung directory still
  stopped the node for 1 s each for the links, the API and the status.
- **Cost:** A thread for each check. On a slow file system a new connection or a status request takes up to
  1 s longer, and a renewal can take effect one check later.
- **Test:** `tests/serving/test_hung_files.py`.
