# Four busy keys had a fifth refused indefinitely

- **Found by:** an independent test of the API.
- **Symptom:** A key with no running completion kept getting 503 `overloaded`.
- **Cause:** With a limit of four, the equal share of five keys is less than one completion.
- **Fix:** Up to 32 competing keys each get one request. With more, the limit holds, and
  [keys take turns](many-keys-starve-a-key.md). Admitting one request from each of
  500 keys would bring back the timeouts of [overload](../overload.md).
- **Cost:** With 5 to 32 busy keys, a slow site can exceed `api.target_latency_s`.
- **Test:** `test_key_without_a_completion_is_admitted_beside_busy_keys` and
  `test_back_to_back_requests_do_not_exclude_hundreds_of_other_keys` in
  `tests/serving/test_admission.py`.
