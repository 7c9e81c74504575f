# A site that was added again while privacy was off got a second budget

**Found by** an independent test of privacy. All backups predated the private period. After the recovery the site was added again,
privacy was turned on again, and it spent 80% twice.

**Cause.** A site without any trace of privacy ignored the recovery and recorded its generation, although a restore can erase
every such trace.

**Fix.** A recovery with a possible loss counts whatever the privacy settings are. This replaces the [list of
traces](plain-recovery-skips-declaration.md).

**Cost.** A site that was restored or added around such a recovery declares 0 when privacy is first turned on.

**Tests.** `test_site_that_is_added_while_privacy_is_off_needs_a_declaration_once_it_is_on` and the test before it.
