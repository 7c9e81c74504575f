# Without lookahead, a hung trainer stopped the walk for the whole deadline (partly open)

- **Found by:** an earlier test, and kept as an expected failure. With rows of 1,024 tokens the default `walk.visit_deadline_s` is 2,097 s, however short the visits are.
- **Cause:** The deadline allows for the slowest machine, and was the only sign of a hang.
- **Fix:** The node kills a worker that has used no CPU time, and has hardly woken, for 60 s of a visit. The same rule already covered a worker that loads.
  A worker whose CPU time the node cannot read, as in another container, has until the deadline.
- **First fix, undone:** The holder killed its worker after ten times the longest comparable visit, and at least 75 s, and each expiry doubled that time. On real nodes it ended a hang after 75 s.
  But a review of the promises showed that it also hit a healthy machine within its deadline, after each start of its node, and wasted the charge of a private visit. Lost budget is worse than a delay.
  Before that, a rule from the site's own visits alone had missed a hang in the first visit.
- **Still open:** A worker that hangs and keeps using CPU time, such as a thread that spins while it waits for a hung GPU, holds the token until the deadline, as in 0.6.0.
  From outside it equals a slow machine. A count of finished passes would not separate them either, because one pass of a healthy machine may take most of the deadline.
- **Cost:** Two reads of the process's counters every 5 s of a visit.
- **Tests:** `test_stopped_worker_fails_its_visit_before_the_deadline_and_is_replaced` for a real worker, and `test_visit_fails_early_only_without_cpu_time`.
  `tests/simulator/test_hung_holder.py` has the healthy slow site, and the open case as an expected failure.
