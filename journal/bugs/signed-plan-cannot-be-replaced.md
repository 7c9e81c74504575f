# A signed recovery plan could not be replaced

**Found by** an independent test of the offline runbook. A plan for step 0 was signed, and an intact site returned
before the push. `sign-recovery` refused the better plan and said to push the old one, which deleted every version.

**Cause.** A generation has one plan, and `push` did not compare it with what the sites had by then.

**Fix.** `push` and a repeated `recover` ask the node for a new plan first. If it has newer weights, `push` refuses, and
`recover` or `sign-recovery` offers the fence of the next generation. The old plan then never runs. Signing a second
plan for the same generation would be shorter, but could fork if a site already had the first.

**Cost.** Two more signatures. The ledger rows that the first plan abandons stay deleted.

**Test.** `test_unpushed_plan_is_replaced_when_newer_weights_return`.
