# A recovery under 0.4.0 required no declaration

**Found by** an independent test of privacy. Such a recovery erased a site. After the upgrade it was added again, and spent 80% on
top of 84%.

**Cause.** Release 0.4.0 did not record whether a recovery was lossy, and the missing field read as no loss.

**Fix.** Each recovery of an earlier release counts as lossy, and a later lossless one inherits its generation. An upgraded site
with charges and an intact state directory does not wait for every member: the recovery may be months old, and one absent member
would stop all training.

**Cost.** In such a consortium, a site that is new, restored or without charges declares once, even if nothing was lost.

**Tests.** `test_recovery_of_0_4_0_stops_only_a_site_without_charges` and
`test_lossless_recovery_inherits_the_generation_of_a_recovery_of_0_4_0`.
