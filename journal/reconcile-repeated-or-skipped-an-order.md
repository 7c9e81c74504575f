# `reconcile` repeated a finished rollback, or kept one that was never carried out

**Found by** an independent test of recent fixes, with real nodes.

**How it showed.** One site was cut off while the others carried out `rollback 0` and trained on. `reconcile --url` at that site kept the order, and the base
model replaced the trained one a second time. The same happened after the other copy had recovered from older backups. In a third case, `reconcile` took
over the other copy's order without a warning, and it was never carried out.

**Cause.** An order got a new serial if the one node had not seen it, which says nothing about the other sites. The other copy's order kept its serial, which
the ledger had passed with an order of this copy that was canceled too late.

**Fix.** No order gets a new serial, so one that only this copy has is withdrawn with a warning. So is the other copy's, if this copy has signed enough manifests
to have ordered and canceled one with at least that serial.

**Cost.** An order whose push was refused must be signed again after `reconcile`.

**Tests.** `test_own_order_is_withdrawn_although_the_node_has_not_seen_it` and `test_incoming_order_is_kept_only_above_a_canceled_order` in
`tests/admin/test_reconciliation.py`.
