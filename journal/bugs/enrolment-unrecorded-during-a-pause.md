# A site that first started during a pause lost its enrolment

**Found by** an independent test of recent fixes, with real nodes. It was a regression of [an earlier fix](recovery-erased-the-enrolment.md).

**How it showed.** A new site started while the walk had no quorum, and declined a manifest that turned privacy off. After a rebuild it enrolled under that manifest, and
released updates without noise.

**Cause.** A site confirmed and announced its guarantee only after a quorum had confirmed its ledger. Until then only its own disk had it.

**Fix.** A site that has caught up announces its guarantee as provisional. That confirms nothing, and its later enrolment is at least as strict.

**Cost.** One field in each site's spending.

**Test.** `test_site_that_first_ran_during_a_pause_keeps_its_guarantee_after_a_rebuild` in `tests/node/test_consent.py`.
