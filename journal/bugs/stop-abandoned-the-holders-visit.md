# SIGTERM abandoned the holder's private visit

**Found by** a comparison of the code with the design's rule on charged visits. Without lookahead, a stopping holder wrote `skip`, and the visit stayed charged.

**Cause.** A stop ended any running visit, to hand the token on at once. That was first kept because "the whole walk would wait".
The argument was wrong: the walk waits for this visit without the stop too, and gets an update for it.

**Fix.** A stopping holder finishes a private visit, proposes its update, and only then gives back its reservation. The visit's deadline still applies.
It abandons the visit as soon as the reachable members are no witness quorum, as when all sites stop, because no record could then be saved.

On five real nodes with visits of 4 s, three stops 1 s into a visit each wrote `skip` and took 1.0 to 1.1 s. They now write `update` and take 4.1 to 4.2 s, with no regeneration.

**Cost.** The holder's stop takes up to one visit longer. A supervisor that kills it earlier causes a regeneration; the shipped units now allow an hour instead of 30 minutes, because rows of 4,096 tokens have a deadline of 2,097 s.

**Tests.** `tests/simulator/test_stopped_holder.py`, whose expected failure now passes.
