# `recover` signed a plan that became outdated during its question

**Found by** an independent test of the operator's tools, as a lead.

**Symptom.** With eight real nodes, a site with more than 20 later updates returned while the command asked about phase 2. The confirmed
plan resumed from step 1. Phase 1 likewise stopped a walk that had resumed during the question.

**Cause.** All checks ran before the question, which can stay open for hours.

**Fix.** They run again after each answer. If the reachable sites have changed, phase 1 observes the walk again. Phase 2 plans again, and asks
again if the parent, weights, versions, acceptors or explanation differ. A signed plan is not pushed if sites now have newer weights.
Whole records cannot be compared, because their step offset follows the clock.

**Cost.** One more survey without `--yes`, and up to 30 s or 40 s more if sites have changed. A site that returns after that survey is still abandoned.

**Tests.** `test_*_during_the_prompt_*` in `tests/admin/test_recover_command.py`.
