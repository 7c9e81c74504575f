# A recovery under 0.4.0 required no declaration

**Found by** an independent test of privacy. Such a recovery erased a site. After the upgrade it was added again, and spent 80% on
top of 84%.

**Cause.** Release 0.4.0 did not record whether a recovery was lossy, and the missing field read as no loss.

**Fix.** Each recovery of an earlier release counts as lossy, and a later lossless one inherits its generation.

**Failed attempt.** Exempting a site with charges and an intact state directory
[missed restores under 0.4.0](restore-under-0-4-0-skips-declaration.md).

**Cost.** In such a consortium, every private site declares once, even if nothing was lost.

**Tests.** `test_node_and_budget_file_name_the_legacy_recovery` and
`test_lossless_recovery_inherits_the_generation_of_a_recovery_of_0_4_0`.
