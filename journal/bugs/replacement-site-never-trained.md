# A replacement site that was added before `recover` never trained

**Found by** an independent test of recent fixes, which followed the runbook for too few sites. It was a regression of [an earlier fix](recovery-erased-the-enrolment.md).

**How it showed.** After the recovery, the new site said that its enrolment was lost, in a consortium that had never used privacy. So did every founder after a recovery
before the first start, if the sites had started with manifest 2.

**Cause.** Every site that was added before a recovery with a possible loss might have been rebuilt, and have had a stricter enrolment.

**Fix.** That needs a manifest that weakened the guarantee. Each manifest lists the sites that were added since the last such change, and those enrol with their own manifest.

**Cost.** The manifest lists up to all site ids once more. Sites that were added under 0.4.0 are not listed, unless it signed only the first manifest.
A site that has never run still needs its own limits after such a recovery if privacy was weakened since it was added, also before the first start.

**Tests.** `test_site_whose_guarantee_was_never_weakened_enrols_after_a_recovery` and `test_manifest_lists_the_sites_that_were_added_after_the_last_weakening`
in `tests/node/test_consent.py`.
