# A rebuilt site enrolled again if no copy of its enrolment survived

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

**The third case** was first thought undetectable, because every file equals that of a consortium that never had the stricter manifest. The contents
do, but the restore leaves two traces, and either now counts as a weakening. The authority records its archive's inode and ctime at each signature, which no copy reproduces. A disk image keeps
those, but restoring the members takes a recovery with a possible loss.

Writing default limits into `node.toml` at `site init` would not have helped: the site had enrolled under a limit below the default.

**What no fix can detect.** A site that is rebuilt with an older and weaker manifest than its first, while no member has a copy, equals a site that first starts with that manifest.

**Tests.** `test_rebuilt_site_waits_if_a_restored_minority_had_its_guarantee` and the two tests after it, `test_restored_authority_lists_no_site_that_has_declined`
and `test_site_without_an_enrolment_needs_its_own_limits_after_a_recovery`.
