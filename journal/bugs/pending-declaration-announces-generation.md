# A declaration that never became final exempted a site from the next

**Found by** an independent test of the budget. A site declared without a quorum, was restored again, and trained to a true 154%.

**Cause.** The site announced at once that its spending was known after the recovery, but the declared cost only once it was final.

**Fix.** Both are announced together, when the declaration becomes final. That costs nothing.

**Test.** `test_generation_is_announced_only_with_the_declared_cost`.
