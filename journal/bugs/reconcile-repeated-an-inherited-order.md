# `reconcile` repeated a rollback that it had inherited

**Found by** an independent test of recent fixes, with real nodes.

**Symptom.** One copy's rollback was committed, inherited by another copy, and canceled. That copy's second `reconcile` had it committed
again. So did one `reconcile` of a node's two conflicting manifests in a restored authority.

**Cause.** The [earlier fix](reconcile-repeated-or-skipped-an-order.md) took every order that differs from the common ancestor's for this
copy's own and unpushed one, and gave it a new serial.

**Fix.** An order gets a new serial only if this directory holds the manifest that issued it, and no manifest of the node descends from that.
The common ancestor must not order the same version either, because the order may be a renumbered one.

**Cost.** A refused order for the same target as the previous one is withdrawn with a warning, and must be signed again.

**Tests.** `test_*_gets_no_new_serial*` and `test_renumbered_order_*` in `tests/admin/test_reconciliation.py`.
