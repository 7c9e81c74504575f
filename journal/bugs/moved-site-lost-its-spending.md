# A site that `reconcile` had moved got its privacy budget back

**Found by** an independent test of recent fixes, with real nodes.

**How it showed.** Two copies of the authority each added a site at index 5. One of them trained, failed, and was rebuilt from the backup of its enrolment
after `reconcile` had given it a new index. It trained at once, and its spent share fell from 12.3% to 1.5%.

**Cause.** The members store each site's spending and enrolment by index. They had nothing under the new one, which the site took as proof that it had spent nothing.

**Fix.** The manifest counts each site's moves, and the site treats a move like a recovery with a possible loss. Intact files are stored again under the new
index. Restored or unused files need a declaration, and a missing enrolment record needs explicit limits if privacy has been weakened since.

**Rejected.** Copying the entry of the retired index. It can describe either site, or a mixture of both.

**Cost.** One field for each site in the manifest. A moved site that has never run cannot be told from a rebuilt one, so it must declare 0.

**Tests.** `test_moved_site_*` in `tests/node/test_budget_backup.py` and `tests/node/test_consent.py`, and
`test_each_site_whose_index_changes_in_either_copy_counts_as_moved` in `tests/admin/test_reconciliation.py`.
