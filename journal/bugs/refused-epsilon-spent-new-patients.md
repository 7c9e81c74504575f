# A refused epsilon put new patients into a spent cohort

**Found by** an independent test of the privacy budget. The authority raised epsilon from 8 to 16, no site agreed, and one imported 400 patients.
Back at 8, they were part of the spent cohort, although nothing had read them.

**Cause.** The node's budget exchange advanced the cohort under the newest manifest, whether or not the site had accepted it. Under 16 the budget looked less than half spent.

**Fix.** The exchange advances a cohort only under settings that the site has accepted. The workers, which also advance it, never get others.

**Test.** `test_refused_epsilon_adds_no_patient_to_a_spent_cohort`.
