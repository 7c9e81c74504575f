# A rebuilt site enrolled again if no copy of its enrolment survived (partly open)

**Found by** an independent test of the enrolment fixes. In each case a site declined "privacy off", lost its enrolment file, and
then released updates without noise:

1. It had run only during a pause, and the three members that stored its guarantee were restored. No recovery was needed.
2. It had run only release 0.4.0, which kept no copies, and had made no update.
3. The authority was restored with all sites, to before privacy was first tightened and then weakened.

**Cause.** A site without an entry waited only after a lossy recovery or a new index. Otherwise the missing entry counted as proof that it was new.

**Fix.** Such a site also waits if privacy was weakened between its addition and the manifest that it starts with. That closes the first two cases.
Its status gives the settings that accept the manifest, and `consortium set` says that sites that have not started may need them.

**Failed attempt.** Waiting whenever the current manifest shows a weakening would also stop a new site that has the stricter manifest,
even after the change is undone.

**Cost.** A site that first starts with such a manifest must set its limits in `node.toml`. Every change that 0.4.0
signed counts as a weakening, because its manifests record none.

**What no fix can detect.** In the third case, every file of the site, the members and the authority equals that of a consortium that never had the
stricter manifest. Any rule that stops the site also stops every founder of that consortium, so no site could train on defaults. The same holds for a site
that is rebuilt with an older and weaker manifest than its first: without a copy, it equals a site that first starts with that manifest.

**Tests.** `test_rebuilt_site_waits_if_a_restored_minority_had_its_guarantee` and the two tests after it, and the expected failure
in `tests/node/test_consent.py`.
