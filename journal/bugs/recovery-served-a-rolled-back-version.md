# A recovery served a version that was rolled back

**Found by** an independent test of the operator's tools. Every site copied a backup from before `rollback 0` over its state directory.
`recover` resumed from weights that descend from the rollback, called that rollback dropped, and published a version from before it.
Release 0.4.0 discarded the later weights and repeated the rollback.

**Cause.** The later weight files survive the copy, but their records do not. `is_order_obsolete` drops the order, while `published` and
`review` come from the surviving ledger, which does not show whether the order was carried out.

**Fix.** If no surviving version is newer than that ledger, the recovery publishes the dropped order's target, provided that it is a surviving version.
The plan says that the weights may descend from the order. Repeating the order would discard surviving updates.

The first fix kept the surviving ledger's baseline. An independent test showed that the walk then paused, because every later version
was worse than that one, and that the next lossy recovery served the rolled-back version again. The target now becomes the baseline too, and
a later recovery prefers it to older versions. Setting only the baseline was not enough either: a returning loss source restored
the rolled-back one. The recovery now applies `record_rollback`, as the rollback itself does.

**Cost.** If the order was still pending, readers get its target until the next version passes, while training continues from the surviving weights.
As after the rollback itself, the former baseline can then expire, unless it is the best version.

**Test.** `tests/simulator/test_recovery_after_rollback.py`.
