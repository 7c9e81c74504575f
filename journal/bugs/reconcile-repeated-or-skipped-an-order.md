# `reconcile` repeated a finished rollback, or kept one that was never carried out

**Found by** an independent test of recent fixes, with real nodes.

**How it showed.** One site was cut off while the others carried out `rollback 0` and trained on. `reconcile --url` at that site kept the order, and the base
model replaced the trained one a second time. The same happened after the other copy had recovered from older backups. In a third case, `reconcile` took
over the other copy's order without a warning, and it was never carried out.

**Cause.** An order got a new serial if the one node had not seen it, which says nothing about the other sites. The other copy's order kept its serial, which
the ledger had passed with an order of this copy that was canceled too late.

**Fix.** An order that only this copy has gets a new serial only if the node reaches every member, holds no manifest of this copy, and the other copy signed
no further recovery. A first fix never renumbered, which also withdrew an import whose push had just been refused. Any other such order is withdrawn with a warning. So is the other copy's, if this copy has signed enough manifests
to have ordered and canceled one with at least that serial.

**Cost.** An order whose push was refused must be signed again after `reconcile` while any member is absent.

**Tests.** `test_own_order_*` and `test_incoming_order_is_kept_only_above_a_canceled_order` in
`tests/admin/test_reconciliation.py`.
