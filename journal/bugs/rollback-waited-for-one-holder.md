# A rollback waited without end for one holder

**Found by** reading, during an independent test of links, and shown in the simulator.

**Cause.** A holder that could not receive the ordered version kept the token, and its heartbeats prevented a regeneration.

**Fix.** Once the version has been available nearby for ten transfer timeouts, the holder passes the token on.
While no other site can train, it goes to the next site with a working disk, in cyclic order, so that every site gets to try.

**Cost.** None.

**Test.** `test_holder_that_cannot_receive_a_version_leaves_the_rollback_to_another` in `tests/engine/test_failing_candidate.py`.
