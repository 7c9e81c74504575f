# `reconcile` repeated a rollback that both copies had ordered

**Found by** an independent test of recent fixes. After a refused push, the operator ordered the same rollback from the current copy.
A later `reconcile` in the stale copy had it committed again.

**Cause.** The [check for the same target](reconcile-repeated-an-inherited-order.md) covered only the common ancestor.

**Fix.** It covers the node's manifests too. If the other copy has since canceled or replaced its order, the node's versions show the rollback.

**Open.** Once that version is no longer listed, the order is repeated. Withdrawing every order would discard imports whose push was just refused.

**Cost.** Both orders are withdrawn with a warning, even if neither was carried out.

**Test.** `test_rollback_that_both_copies_ordered_gets_no_new_serial` and `test_finished_rollback_that_no_manifest_shows_*` in `tests/admin/test_reconciliation.py`.
