# Spending that 0.4.0 erased without `recover` stays uncounted (open)

**Found by** an independent test of upgrades. Three sites spent 82% of their budgets under 0.4.0, and were restored from backups
of their enrolment. That release resumed from step 0 without `recover`. After the upgrade, each had spent 175% to 182% in all.

**Cause.** The upgrade asks for a declaration only if the manifest shows a recovery by an earlier release.

**Open.** No disk has a trace of the first history, so the files equal those of an intact consortium. The only safe rule would stop
every private site at every upgrade until it declares; it was not tried. The upgrade steps ask the affected sites to declare.

**Test.** The expected failure `test_site_that_0_4_0_resumed_from_an_enrolment_backup_needs_a_declaration` in
`tests/node/test_budget_after_legacy_recovery.py`.
