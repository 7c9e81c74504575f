# After a fork, `recover` at a lagging site abandoned both histories

**Found by** the simulator's sweep, at seed 46365704.

**Symptom.** The plan resumed from step 0 and said that only the other history was lost, although an answering site had
saved updates of the planner's own history. An empty site abandoned both histories in that way.

**Cause.** After a fork alarm, a site adopts no certificate of another election. The plan keeps only the elections that its
planner knows, so every later one counted as the other history.

**Fix.** The planner refuses if a site whose ledger extends its own has more updates that the plan would abandon.
The site with the highest slot of a history never refuses. Adopting the longer ledger was rejected, because a ledger that
ends before the fork is a prefix of both histories, and the choice is the operator's.

**Cost.** One more run of `recover`, with another `--url`.

**Test.** `test_lagging_site_refuses_a_plan_that_abandons_its_own_history` in `tests/engine/test_hidden_forks.py`.
