# Cohorts waited for a commit whenever an acceptor's log needed a snapshot

**Found by** reading the code for the causes of late checkpoints.

**Cause.** A snapshot must be of committed weights, and it shared one copy of the weights with the checkpoints. So an acceptor whose log needed one built only committed weights until then, which happens
about every 200 updates. A cohort that fell due meanwhile got its checkpoint a commit later: 0.3 s at the median on 600 nodes.

**Fix.** The acceptor sets one checkpoint aside, and stores it once its record is committed. Cohorts get newer ones meanwhile.

**Test.** `test_checkpoint_does_not_wait_for_a_commit_while_the_log_needs_a_snapshot` in `tests/engine/test_running_sum.py`.

**Cost.** One more reference to weights, for the time of a commit.
