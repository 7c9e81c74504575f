# The start of a run skipped an import that `reconcile` had kept

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `reconcile` said that the import was kept, `import` succeeded, and the new run trained from the base model.
- **Cause:** A run's first record raises `rollback_serial` by at least one, and so took the serial of the import. An order for the other
  copy's run was reported as kept too.
- **Fix:** `reconcile` counts that record. It gives the order a serial above it, or else withdraws the order and says so. It also withdraws
  an order for another run or for withdrawn weights. Leaving `rollback_serial` unchanged was rejected, because release 0.6.0 discards early
  visits by it.
- **Cost:** In some cases the order must be signed again.
- **Test:** `tests/admin/test_reconciled_orders.py`.
