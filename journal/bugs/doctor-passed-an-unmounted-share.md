# `doctor` passed a site whose share was not mounted

**Found by** an independent test of the operator's tools. After a reboot without the share of `privacy_budget_copies`, the node exited at every start, and `doctor` exited 0.
For restored notes, its advice was to import them again, and not to confirm the restore.

**Cause.** The node's check needs an open database, so `doctor` left it out. The advice was the default of the notes check.

**Fix.** `doctor` reads the last run's marker, and applies the node's rule to it without writing. It also fails before the reboot, while the node still runs without the share. **Cost.** None.

**Tests.** `test_unmounted_share_fails_if_the_node_would_not_start` and `test_restored_notes_get_no_advice_to_import`.
