# A restored site that was added again needed no declaration

**Found by** an independent test of the budget. The authority's backup lacked the site, so it was added again after the recovery, and trained to a true 166%.

**Cause.** Every site that was added after a recovery was exempt from it, even if its files showed an earlier membership.

**Fix.** No site is exempt. If the site runs `site init` again, and the backups of the authority and of all members predate it, every file
equals that of a new site. So every private site that is added after a recovery with a possible loss asks for a declaration.

**Failed attempt.** Exempting only files without a trace of this consortium missed the second `site init`.

**Cost.** A new site declares 0 once in such a consortium.

**Tests.** `test_restored_site_that_is_added_again_after_a_recovery_needs_a_declaration`, `test_former_member_without_budget_files_needs_a_declaration`
and `test_site_that_was_added_after_a_recovery_trains_after_declaring_zero`.
