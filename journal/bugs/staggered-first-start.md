# One stopped site blocked a staggered first start

**Found by** an independent test of restarts. Four of seven sites started, then the other three, all before their
training hours. With one of the first four stopped, the walk never began.

**Cause.** The first resumption named the late sites by their enrolment ids. Only a holder replaced outdated ids, and
there was none yet.

**Fix.** While the newest record names no holder and none can be chosen, the acceptors elect a record that only changes
the committee. They do so only if it has more usable voters, so an idle network writes no further records.

**Cost.** One election and one ledger row for each acceptor that arrives or is replaced before the start.

**Test.** `test_walk_starts_without_one_of_the_first_four_sites` in `tests/simulator/test_committees.py`.
