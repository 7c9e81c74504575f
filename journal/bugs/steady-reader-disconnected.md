# A client that read slowly but steadily was disconnected

- **Found by:** an independent test of the fix for [unread responses](unread-responses-stay-in-memory.md).
- **Symptom:** At 16 kB/s, an answer of 9 MB ended after 4 MB.
- **Cause:** The write timeout waited for the socket to become writable, which Linux reports only
  after a large part of its send buffer has drained.
- **Fix:** Any change of the kernel's send queue or of the transport's buffer restarts the timeout.
- **Cost:** One system call every 2 s for each blocked connection.
- **Test:** `test_write_timeout_counts_from_the_last_acknowledged_byte` in
  `tests/serving/test_slow_clients.py`.
