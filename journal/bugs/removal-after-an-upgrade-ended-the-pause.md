# A removal after an upgrade ended a blackout pause

**Found by** an independent reading of the resumption rules. If the upgrade from 0.4.0 rebooted the sites, removing an absent member
resumed the walk, although that member may hold a newer save.

**Cause.** Records of earlier releases have no `removed_site_count`, and the blackout rule skipped the comparison for such an anchor.

**Fix.** At its first start, a site stores the number of removed sites in the manifest that the earlier release left in its state
directory. That number replaces the missing count, unless the anchor names the current manifest. A walk without a holder also
elects a record that has the count.

**Not built.** Comparing only manifest serials would require `recover` after any push during the pause, once a site had ever been
removed, and after a removal that 0.4.0 never committed because the walk had no holder.

**Cost.** One stored value. A removal that reaches the first acceptor only after such an upgrade, and is not committed, needs `recover`.

**Test.** `tests/simulator/test_removal_after_upgrade.py`.
