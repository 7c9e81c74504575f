# A request for a discarded update cost a healthy site its turn

**Found by** a rerun of the independent test of [an acceptor that cannot send its update](candidate-without-weights-blocked-elections.md).
In some runs the first stall took 30 s instead of 24 s, and a healthy site logged a failed visit.

**Cause.** Each timeout lengthens the next one of the same fetch. After an election had discarded the update, a later holder still waited up to
15 s for its old request to that acceptor, and asked no other site. It dropped the token, which cost one more regeneration.

**Fix.** A request for the token's weights has the longer timeout only while it leads to the required weights.

Avoiding that acceptor as a relay was tried. The stall remained, and the higher path cost lengthened the timeout.

**Cost.** An outdated transfer that stalls is given up sooner. The first stall still takes three timeouts: the update, that site's election and another candidate's fetch.

**Second cause.** The election could hand the token straight back to that acceptor, whose first failure is free, and two stalls
joined: 32 s in two runs of eight. An acceptor that gives way is now off the route until the next commit.

**Test:** `tests/engine/test_failing_candidate.py`.
