# A restored site that was added again needed no declaration

**Found by** an independent test of the budget. The authority's backup lacked the site, so it was added again after the recovery, and trained to a true 166%.

**Cause.** Every site that was added after a recovery was exempt from it, even if its files showed an earlier membership.

**Fix.** Only files without an entry for this consortium are exempt, and only if the state directory is the one that `site init` created.
So a backup from before the site's first start asks too.

**Cost.** A new site that is added after such a recovery declares 0 if its state directory was copied before the first start.

**What no fix can detect.** If the site runs `site init` again instead, and the backups of the authority and of all members predate it, no disk has a trace of its membership.
Every file then equals that of a new site, so its operator must declare unasked.

**Attempt.** Asking every site that is added after such a recovery closes the leak, and costs each new site a declaration of 0. The promise check
then fails, because it requires that only restored sites need an operator.

**Tests.** `test_restored_site_that_is_added_again_after_a_recovery_needs_a_declaration` and `test_former_member_without_budget_files_needs_a_declaration`,
whose second case is an expected failure.
