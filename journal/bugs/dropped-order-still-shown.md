# Commands took a dropped order for a valid one

**Found by** an independent test of the operator's tools, as a lead.

**Symptom.** `consortium show` listed a rollback or import that a recovery had dropped. `import` accepted its adapter and promised to serve it,
and `push` at a node with an older manifest refused because the target was not stored.

**Cause.** The manifest keeps an order for good, and these commands ignored the recovery record that closes it.

**Fix.** All three use `get_active_order`. `show` contacts no node, so it still lists an order that was carried out after the last recovery.

**Cost.** None.

**Tests.** `test_order_that_a_recovery_dropped_*` in `tests/admin/test_recover_command.py`, and
`test_upload_for_an_import_that_a_recovery_dropped_is_refused` in `tests/serving/test_client.py`.
