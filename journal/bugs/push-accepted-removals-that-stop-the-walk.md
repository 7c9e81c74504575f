# `push` accepted removals that stopped the walk with every member running

**Found by** an independent test of durability, in two ways: replacing two of five sites while one newcomer was late, and two removals within one visit.

**Cause.** `push` counted quorums in the node's manifest. The ledger counts them in every list that its records name, and keeps an old list until the new one
is witnessed and enough added sites have run. A removed site stops at once, so the old list lost its quorum and could never end.

**Fix.** `push` reads the lists from the newest witnessed record, and refuses a manifest that takes the quorum from any of them. If it stops a running site, it first waits until the
ledger has the current members, because only then can no other list follow. It uses the ledger route, so it also works at a node of 0.6.0.

**Cost.** A second change of members waits for up to one visit.

**Tests.** `tests/simulator/test_push_sequences.py`. Without the check, both examples and 2 of the 14 random sequences stop the walk.
