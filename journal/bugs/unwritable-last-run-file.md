# A read-only budget directory stopped a site's votes

**Found by** an independent test of the fix for [left state directories](left-state-directory.md).

**Symptom.** A relay site with a read-only configuration directory voted under 0.4.0, and never after
that fix. Its error blamed the state directory.

**Cause.** A failed write of `last-run.*`, beside the budget file, failed the database's first write.

**Fix.** The site votes and logs `last_run_not_recorded`. Its next start counts as a reboot, because a run
from another directory could not have been recorded either. A restored or empty state directory still does
not vote while an outdated file vouches for the former one, and that error names the setting.

**Cost.** Such a site takes a new voter id at every restart.

**Tests.** In `tests/storage/test_continuity.py`, `test_run_that_cannot_be_recorded_is_followed_by_a_reboot` and the next one.
