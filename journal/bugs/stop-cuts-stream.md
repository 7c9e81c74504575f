# A stopping node cut streams without an error event

- **Found by:** an independent test of the API.
- **Symptom:** After SIGTERM, a long stream ended with an ordinary chunk.
- **Cause:** The server cancelled its handlers, and a cancelled handler writes nothing.
- **Fix:** Answers that still run 2 s after the API stops listening fail with `node_unavailable`.
- **Cost:** An answer has 2 s to finish, down from 4 s.
- **Test:** `test_stopping_node_ends_a_stream_with_an_error_event` in
  `tests/serving/test_slow_clients.py`.
