# An idle walk neither grew nor rebalanced its committee

**Found by** an independent test of membership changes. Three sites were added to four during a pause. The committee stayed
at four, so one stopped site of seven ended quorum reads and the walk.

**Cause.** An idle holder reconsidered the committee only if an acceptor was missing.

**Fix.** It always does, without the rotation, and rebalances the regions without waiting for slots to pass. So does a holder
that keeps the token because no site can train.

**Cost.** A few `membership` records after an outage.

**Tests.** The two tests of an idle walk in `tests/simulator/test_committees.py`.
