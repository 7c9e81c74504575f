# Without lookahead, a hung trainer stopped the walk for the whole deadline

- **Found by:** an earlier test, and kept as an expected failure. With rows of 1,024 tokens the default `walk.visit_deadline_s` is 2,097 s, however short the visits are.
- **Cause:** The deadline allows for the slowest machine, and was the only sign of a hang.
- **Fix:** The holder kills its worker after ten times the longest comparable visit, and at least 75 s. Each expiry doubles that time until a visit succeeds.
  The walk's median follows a general slowdown late, so the rule does not apply right after a failed visit. Otherwise each site would lose one.
- **On real nodes:** Among four private sites with a deadline of 1,000 s, a stopped trainer held the token for 75 s. Its site then had its quarter of the updates again.
- **Failed attempt:** Using only the site's own earlier visits. A trainer that hung in its first visit still held the token until the deadline.
- **Not chosen:** A watchdog on the worker's CPU time. A thread that waits for a hung GPU can spin.
- **Cost:** A machine that needs over 75 s and over ten times as long as the others loses one visit for each doubling, after each start of its node. With privacy the first of them is charged.
  The second of two hung trainers in a row still holds the token until the deadline.
- **Tests:** `tests/simulator/test_hung_holder.py`, and `test_killed_worker_fails_its_visit_before_the_deadline_and_is_replaced` for a real worker.
