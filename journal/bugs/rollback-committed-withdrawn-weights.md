# A pending rollback committed withdrawn weights

- **Found by:** an independent check of a record of requests.
- **Symptom:** `rollback STEP` and `withdraw STEP` were pushed together. The walk discarded its updates for the withdrawn weights, and
  refused reads.
- **Cause:** Only the signing of a rollback checked for a withdrawal.
- **Fix:** `withdraw` cancels the order and says so. Sites also treat an order for withdrawn values as void, under any hash, and `push`
  refuses one.
- **Cost:** None.
- **Test:** `test_withdrawal_cancels_a_rollback_to_its_weights_only` in `tests/admin/test_version_orders.py`, and
  `test_rollback_that_a_manifest_orders_beside_the_withdrawal_is_void` in `tests/evaluation/test_withdrawn_values.py`.
