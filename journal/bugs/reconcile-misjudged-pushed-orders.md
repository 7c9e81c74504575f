# `reconcile` could miss that an order had been pushed

**Found by** an independent test of recent fixes, as three leads. They were reproduced without real nodes.

**Causes.** The command read a node's reachability and its manifests in two requests. A failover between them, or a partition that had just healed,
hid the manifest with the order. A copy that had carried out an order also adopted it again under the other copy's new serial.
And an order of the other copy was replaced without a warning that names it.

**Fix.** One node must reach every member both 5 s before and after its manifests are read. An order is not adopted if this copy had another for
its target since the common ancestor. A replaced order gets a warning.

**Cost.** `reconcile --url` takes 5 s longer if the manifest has an order. The delay is no proof: a manifest that takes longer to cross a
partition that has just healed is still missed. A [later fix](reconcile-repeated-an-order-of-both-copies.md) makes that harmless.

**Tests.** `test_order_is_withdrawn_if_the_first_answer_hides_its_push`, `test_renumbered_order_is_not_adopted_*` and
`test_own_order_is_kept_only_if_no_member_has_seen_it` in `tests/admin/test_reconciliation.py`.
