# A removal before the first visit made a blackout need `recover`

**Found by** an independent test of membership changes.

**Cause.** Only a holder recorded a new manifest. Before the first visit there is none, so the removed site still counted as one
that might hold a newer save.

**Fix.** While no record names a holder, the acceptors elect a membership record after a removal.

**Cost.** One record.

**Test.** `tests/engine/test_removal_before_start.py`.
