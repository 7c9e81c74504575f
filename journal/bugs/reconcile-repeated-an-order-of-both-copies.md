# `reconcile` repeated a rollback that both copies had ordered

**Found by** an independent test of recent fixes. After a refused push, the operator ordered the same rollback from the current copy.
A later `reconcile` in the stale copy had it committed again.

**Cause.** The [check for the same target](reconcile-repeated-an-inherited-order.md) covered only the common ancestor.

**Fix.** It covers the node's manifests and its ledger too. A binary search finds each rollback record, and the order is kept only if all
are stored and have other weights. The node's manifest must be committed, so that no canceled order can still commit.
The order gets a new serial only if the ledger has passed its first one. Otherwise it keeps that, so the ledger carries it out at most once,
even if [an earlier push](reconcile-misjudged-pushed-orders.md) has not reached the node.

**Failed attempts.** The node's versions show a rollback only until that version is replaced. Withdrawing every order discarded imports
whose push had just been refused.

**Cost.** An order is withdrawn with a warning if both copies have it, or if its target was ever restored. So it is if the node lacks a rollback's
row, a recovery ever dropped an order, or the other copy's manifest or an order with at least its serial is not committed yet.

**Test.** `test_rollback_that_both_copies_ordered_gets_no_new_serial`, `test_finished_rollback_that_no_manifest_shows_*` and
`test_own_order_*` in `tests/admin/test_reconciliation.py`.
