# A recovery served a version that was rolled back

**Found by** an independent test of the operator's tools. Every site copied a backup from before `rollback 0` over its state directory.
`recover` resumed from weights that descend from the rollback, called that rollback dropped, and published a version from before it.
Release 0.4.0 discarded the later weights and repeated the rollback.

**Cause.** The later weight files survive the copy, but their records do not. `is_order_obsolete` drops the order, while `published` and
`review` come from the surviving ledger, which does not show whether the order was carried out.

**Fix.** If no surviving version is newer than that ledger, the recovery publishes the dropped order's target, provided that it is a surviving version.
The plan says that the weights may descend from the order. Repeating the order would discard surviving updates.

**Open.** The baseline stays that of the surviving ledger. Replacing it could delete that version although the order was never carried out.

**Cost.** If the order was still pending, readers get its target until the next version passes, while training continues from the surviving weights.

**Test.** `tests/simulator/test_recovery_after_rollback.py`, with an expected failure for the baseline.
