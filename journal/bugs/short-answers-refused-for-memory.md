# Short answers with a large `max_tokens` got 429

- **Found by:** an independent test of the fix for [unread responses](unread-responses-stay-in-memory.md).
- **Symptom:** With 32 threads, 286 of 320 one-token answers with `logprobs` were refused.
- **Cause:** Each answer reserves memory for `max_tokens`, and the reservations counted as unread.
- **Fix:** A request waits while its key's answers are being generated, and is refused once they stay
  unread for 2 s. An answer of up to 512 KiB does not wait for its key. Counting only generated tokens
  would bound memory only by failing answers halfway.
- **Cost:** Large requests of one key can wait up to `api.inference_timeout_s`. A key's small answers
  can add 128 MiB, within the node's limit.
- **Test:** `test_short_answers_with_a_large_max_tokens_wait_for_memory` in
  `tests/serving/test_slow_clients.py`.
