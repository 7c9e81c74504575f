# Beside over 32 keys, a key could be refused indefinitely

- **Found by:** a review of the fix for [four busy keys](four-keys-exclude-fifth.md).
- **Symptom:** In a simulation, some keys that retried every second were never admitted.
- **Cause:** Free capacity went to the first request that arrived, except from a key that had been served in
  the last 4 s. A round of all keys takes much longer.
- **Fix:** A refused key with no running completion enters a queue, and stays while it retries within 10 s.
  A key that was admitted after the oldest queued key's first refusal may use only three quarters of the limit.
  While a key waits, each other key therefore takes the remaining quarter at most once.
- **Failed attempt:** At first such a key kept the guarantee for up to 32 keys. Keys between two requests are not
  counted, so 33 keys often looked like 32, and one still starved.
- **Not built:** Holding or admitting every key's first request. With 500 keys and 3 answers a second, a request
  would take 167 s, and [clients would time out](../overload.md) after their work had started. A key that waits for its
  turn therefore still gets 503 at once.
- **Cost:** For 10 s after a queued key gives up, batches can be a quarter smaller. The wait of one round starts
  when a key's answer ends, so shares differ where that answer takes most of a round. In 10 simulated rounds the least
  served key had 6 answers among 33 keys at 1 a second, 7 among 50 at 8 a second, and otherwise at least 8.
- **Capacity:** In three runs each of `benchmarks.serving.overload --keys 50 500 --duration-s 25` on an idle machine, 50 keys
  got 103 to 149 answers before and 104 to 117 after, and 500 keys 92 to 123 and 94 to 106. None timed out.
  An independent test with SmolLM2-135M and 50 keys on a busy machine got 192 to 300 answers in 100 s, against 412 to 438
  before, with gaps of up to three rounds. The likely cause is smaller batches, which also lower the measured limit.
- **Test:** `test_over_32_retrying_keys_get_equal_shares` and `test_keys_that_stop_retrying_leave_no_capacity_unused`
  in `tests/serving/test_admission.py`.

A later test found that the reserve refused the only active key at three completions. It now applies only when a queued key's equal
share is below one (`test_reserve_leaves_four_completions_to_the_only_active_key`).
