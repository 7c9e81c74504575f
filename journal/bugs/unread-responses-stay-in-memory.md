# Unread responses stayed in the voting process

- **Found by:** an independent test of the API.
- **Symptom:** 40 unread scoring responses took a node from 93 to 1,450 MB.
- **Cause:** Nothing counted the memory of an answer, and only downloads had a write timeout. Even
  that left the socket open, because a transport closes only after it has drained.
- **Fix:** An answer reserves its estimated size until it is written, with a limit for each key and
  for the node. Any connection whose write buffer does not drain for 60 s is aborted.
- **Cost:** A key runs one of the largest requests at a time. A request whose answer would need over
  512 MiB is refused. A text prompt is estimated at four bytes for each token, so its echo can take
  up to four times its reservation.
- **Test:** `test_unread_answer_*` and `test_memory_is_bounded_over_all_keys_and_for_one_answer` in
  `tests/serving/test_slow_clients.py`.
