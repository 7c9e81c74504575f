# A withdrawal with a mistyped hash withdrew nothing

- **Found by:** an independent check of a record of requests.
- **Symptom:** With one wrong digit in `--weights-hash`, both commands succeeded and every site served the step. A second `withdraw` was
  refused.
- **Cause:** Nothing compared the step with the hash. `retain` had the same gap.
- **Fix:** `push` compares both orders with the node's list, or else with its ledger. A new order replaces the mistyped one. Sites withdraw
  the values at the order's step too, which repairs an order that is already pushed.
- **First fix:** A new order replaced any with its step or its hash. An independent review showed that a mistyped order and its
  correction then removed a third, correct one. Now only `--replace` drops a step, and `push` refuses a manifest that lacks a
  withdrawal in force (`test_withdrawal_replaces_a_mistyped_one_and_no_other`).
- **Cost:** `push` reads about 20 ledger rows for a step that the node no longer lists. A mistyped order that is pushed with `--force`
  withdraws both the step and the hash.
- **Test:** `tests/admin/test_version_checks.py`, and `test_withdrawal_with_a_mistyped_hash_applies_to_its_step` in
  `tests/evaluation/test_withdrawn_values.py`.
