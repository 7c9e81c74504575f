# `doctor` advised a restart to a site that had never enrolled

**Found by** an independent test of privacy. A founder first started after a weakening of privacy, so no member had an enrolment
to fetch.

**Cause.** The advice began with the remedy for a file that was deleted while the node ran.

**Fix.** It begins with the remedies that always work, and says when a restart suffices.

**Cost.** None.

**Tests.** `test_fix_for_a_missing_enrolment_starts_with_the_limits`.
