# A site that was restored to its enrolment, and next started after the upgrade, exceeded epsilon

**Found by** an independent test of the operator's tools. Under 0.4.0, a site spent 73%, and all five sites were restored from backups of their
enrolment. Four resumed. The fifth next started under 0.5.0, was not asked to declare, and spent another 99%.

**Cause.** The [declaration at the upgrade](upgrade-skips-declaration.md) depended on a used state directory, a charge or a member's total.
The restore had erased all three.

**Fix.** A `manifest_file` that an earlier release signed is evidence too. Its signed text lacks `initial_training`. The node stores that
finding in the state directory, and `doctor` applies the same rule. So is a state directory in an earlier format, even an unused one:
its migration stores the finding.

**Cost.** A site that an earlier release enrolled declares once, even if it never ran.

**Open.** If such a restored site gets a new state directory and a manifest signed by 0.5.0 before its first start, it is taken for a site that was added after the upgrade.
No file at the site then shows the earlier release.

**Test.** `test_site_restored_to_its_legacy_enrolment_needs_a_declaration`, whose last case is the expected failure.
