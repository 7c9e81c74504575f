# A budget kept the generation of an earlier consortium

**Found.** An independent test of the runbook for a lost CA. After a restore and a recovery of the new
consortium, a site trained without a declaration, up to 149%.

**Cause.** The budget files had one generation, which only grew, so the new consortium's recovery looked old.

**Fix.** They have one for each genesis hash.

**Test.** `test_recovery_of_an_earlier_consortium_exempts_no_later_one`.
