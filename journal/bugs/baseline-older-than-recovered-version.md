# A recovery kept a baseline from before the version that it published

**Found by** reading the recovery record of a promise check, in which a second restore brought back newer backups than the first.
It was shown in a unit test, and not on nodes.

**Cause.** The record takes its review from the newest surviving record, and publishes the newest surviving version. That
version can be much newer. Later versions were then compared with the old baseline, so one far worse than the served version could pass.

**Fix.** The published version becomes the baseline, as it does when the baseline's weights are lost.

**Cost.** That version can itself be up to the limit worse than the old baseline.

**Test.** `test_version_that_is_newer_than_the_surviving_review_becomes_the_baseline`.
