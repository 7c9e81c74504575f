# One key could hold all connections

- **Found by:** a review of the API code.
- **Symptom:** With the limit filled by one key, every other client was disconnected.
- **Cause:** Only connections without a valid key were evicted.
- **Fix:** Next in order is the newest connection of a key that holds over half of the limit.
- **Cost:** That connection may have a request in progress.
- **Test:** `test_one_key_cannot_hold_all_connections` in `tests/serving/test_slow_clients.py`.
