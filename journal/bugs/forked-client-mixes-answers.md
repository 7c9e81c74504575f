# A forked client returned the answers to other prompts

- **Found by:** an independent test of the clients. A script queried once, and then used the same `Client` in a
  `multiprocessing` pool. Up to 48 of 60 answers belonged to another prompt, with no error.
- **Cause:** The children inherited the parent's open connection, and read each other's responses.
- **Fix:** The transport creates a new connection pool when the process id has changed.
- **Cost:** None.
- **Test:** `test_forked_process_opens_its_own_connection` in `tests/serving/test_client.py`.
