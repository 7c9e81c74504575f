# A restored site that was added again needed no declaration

**Found by** an independent test of the budget. The authority's backup lacked the site, so it was added again after the recovery, and trained to a true 166%.

**Cause.** Every site that was added after a recovery was exempt from it, even if its files showed an earlier membership.

**Fix.** Only files without an entry for this consortium are exempt.

**Cost.** None for new sites. A backup from before the site's first start equals a new site, so its operator must declare unasked.

**Test.** `test_restored_site_that_is_added_again_after_a_recovery_needs_a_declaration`.
