# A removal after a recovery's plan ended a blackout pause

**Found by** an independent test on real nodes. The sites rebooted between an offline recovery's plan and its push. Removing the absent
member then resumed the walk, although that member may hold a newer save.

**Cause.** A recovery record had no `removed_site_count`, and the blackout rule skips the comparison for such an anchor.
The simulator's checker had the same exception.

**Fix.** The plan counts the removed sites of the manifest that its record names. The checker's exception is gone.
A record of an earlier release has no count; see [the upgrade's rule](removal-after-an-upgrade-ended-the-pause.md).

**Cost.** This case needs a second `recover`.

**Test.** `tests/simulator/test_removal_after_recovery_plan.py`.
