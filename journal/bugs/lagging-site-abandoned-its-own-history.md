# After a fork, `recover` at a lagging site abandoned both histories

**Found by** the simulator's sweep, at seed 46365704.

**Symptom.** The plan resumed from step 0 and said that only the other history was lost, although an answering site had
saved updates of the planner's own history. An empty site abandoned both histories in that way.

**Cause.** After a fork alarm, a site adopts no certificate of another election. The plan keeps only the elections that its
planner knows, so every later one counted as the other history.

**Fix.** The planner refuses if a site whose ledger extends its own has more updates that the plan would abandon.
The site with the highest slot of a history never refuses. Adopting the longer ledger was rejected, because a ledger that
ends before the fork is a prefix of both histories, and the choice is the operator's.

**The first fix was incomplete,** as an independent test on real nodes showed:

- A site that was ten elections behind did not refuse, because a record lists only eight. The planner now asks each such site
  for its ancestor in the planner's slot. Refusing without asking would have made a short history impossible to choose.
- A former holder counted its own fenced proposal as an update, and so replaced a saved one. Only its committed updates count now.
- An empty site can adopt either history, and a site may have no record of so old a slot. Every plan after a fork
  therefore says how many sites have the lost updates, and up to which step. At first that count included sites that were far
  behind in the kept history; the planner's ledger now decides their side.
- Weight files that remained under a restored backup belong to elections that no ledger lists. They cannot show their history,
  so they are not used, but the plan now names their sites before it asks.

**Cost.** One more run of `recover`, with another `--url`.

**Test.** `test_lagging_site_refuses_a_plan_that_abandons_its_own_history` and the two tests after it, in
`tests/engine/test_hidden_forks.py`.
