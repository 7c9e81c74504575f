# The budget missed two kinds of restore

**Found.** An independent test of the privacy fixes. After all sites were restored and recovered, one trained
without a declaration, up to 143% of its budget. It had an empty state directory, or its first process
could not write a budget copy and was restarted.

**Cause.** The budget learned of a restore only from the state directory's continuity in the same process. An
empty directory counts as rebooted there, and the engine's first write replaces the evidence.

**Fix.** The evidence is a value in the state database, stored with or before that first write, and cleared
once the budget files have recorded it. A missing database is evidence too, because enrolment creates
one. So is an unused database beside a used budget file, as after a second `site init`.

After a second `site init` without a budget file, a site looked new if every member was restored to before
its first release. The manifest now has the generation in which each site was added. A site that predates a
recovery with a possible loss, and whose files never saw a quorum, counts as restored.

**Cost.** A site whose state directory is wiped waits for every member, unless the copy in memory survived.
A site that was added before such a recovery and first starts after it must declare 0.

**Test.** `test_restore_needs_a_declaration_whatever_its_first_process_stored`,
`test_site_that_is_initialized_again_after_every_member_lost_all_its_releases`,
`test_missing_database_is_recorded_as_a_restore` and `tests/node/test_budget_histories.py`.
