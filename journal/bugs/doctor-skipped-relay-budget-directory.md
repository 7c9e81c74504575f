# `doctor` did not test a relay's budget directory

**Found by** a review of the journal. Every node writes its enrolment and its last-run file beside the budget file, but `doctor` passed a relay that could not.

**Cause.** Only the privacy check tested that directory, and only at a site that trains with privacy.

**Fix.** All other sites get a `budget` check.

**Test.** `test_unwritable_budget_directory_of_a_relay_fails`.
