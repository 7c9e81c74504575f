# A recovery serves a version that was rolled back (open)

**Found by** an independent test of the operator's tools. Every site copied a backup from before `rollback 0` over its state directory.
`recover` resumed from weights that descend from the rollback, called that rollback dropped, and published a version from before it.
Release 0.4.0 discarded the later weights and repeated the rollback.

**Cause.** The later weight files survive the copy, but their records do not. `is_order_obsolete` drops the order, while `published` and
`review` come from the surviving ledger, which does not show whether the order was carried out.

**No fix.** None was tried. Repeating the order would discard surviving updates. The recovery could publish the order's target instead.

**Test.** `tests/simulator/test_recovery_after_rollback.py`, an expected failure.
