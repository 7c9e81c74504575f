# `reconcile` failed, or signed a manifest that did harm

**Found by** independent tests of membership changes and of versions. `reconcile` failed in both copies
when they had added one site at different indexes, so every site stayed stopped. It signed a manifest in
which a member had no link. It kept an order for an import that was never carried out.

**Cause.** Sites were merged by index, so one id or key could appear twice. The topology check was in
the code of the other commands only. The ledger treats every order up to the serial of its last rollback
as done, and the kept order had a lower serial.

**Fix.** `admin/membership_merge.py` merges sites by id. A contested index is retired under a name of
its own, and its sites get new indexes with their keys and links. A site that would be cut off gets the
other copy's links, or proposed ones. `admin/change_validation.py` checks what `init`, `reconcile` and
every change sign. An order that [a node may have carried
out](reconcile-repeated-or-skipped-an-order.md) is withdrawn with a warning, because a second rollback would discard training. An order that the
other copy canceled stays canceled: an independent test of the operator's tools had seen a canceled
`rollback 0` reset the model. `consortium show` names the order.

**Cost.** A node whose index changes must be restarted. After `reconcile`, a pending order
may have to be given again.

**Test.** `tests/admin/test_reconciliation.py`.
