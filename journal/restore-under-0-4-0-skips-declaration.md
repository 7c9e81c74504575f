# A site that was restored under 0.4.0 is not asked to declare (open)

**Found by** an independent test of the fixes. Under 0.4.0, all sites were restored from 93% spent to 20%, and recovered. After the upgrade
they spent the difference again, to about 150 to 170% in total, without a warning.

**Cause.** Release 0.4.0 refunded the releases, and cleared `has_lost_state` when the site rejoined. `_verify_history` therefore sees
charges and an intact state directory, as at a site that was never restored.

**No fix.** An upgrade step asks for the declaration. Requiring one from every site after any earlier recovery would close the gap. That was
not implemented: it stops all private training at the upgrade, also where nothing was restored, and reverses an
[earlier decision](legacy-recovery-skips-declaration.md).

**Test.** `test_site_that_was_restored_and_recovered_under_0_4_0_needs_a_declaration` in `tests/node/test_budget_backup.py`, an expected failure.
