# A rollback of a discarded history was repeated in the kept one

**Found by** an independent test of recent fixes, with real nodes.

**How it showed.** Two copies of the authority had recovered, and the second one's sites had carried out `rollback 0`. After `reconcile` and a
recovery that kept the first history, the same order replaced that history's model by the base model.

**Cause.** `reconcile` took over the other copy's order, and relied on the ledger to carry it out once. The ledger that recorded it was discarded.

**Fix.** `reconcile` withdraws the other copy's order, with a warning, unless that copy has every recovery of the result. If both copies recovered,
it keeps only an order that both have.

**Cost.** An order that no site had carried out must be signed again.

**Test.** `tests/admin/test_reconciliation.py::test_order_of_one_copy_is_withdrawn_if_both_recovered` and `test_incoming_order_is_kept_only_with_its_ledger`.
