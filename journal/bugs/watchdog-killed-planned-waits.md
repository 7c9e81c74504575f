# The watchdog on CPU time killed a worker that waited on purpose

**Found by** an independent test of two fixes together: [probes](retries-spent-a-whole-budget.md), and [the end of a hung visit](hung-trainer-held-the-token-until-a-long-deadline.md).

**How it showed.** At a site whose step takes over 60 s, every probe was killed, so the site never trained again by itself.

**Cause.** A probe sleeps for a step's time, and the watchdog takes 60 s of sleep for a hang. The padding of a mixture-of-experts step and the reserve for reading sleep in the same way, within a charged visit.

**Fix.** Both functions in which a worker waits for a deadline wake every 0.5 s, which the watchdog already counts as progress. They still end at the same deadline, so a step's duration shows nothing new.
Under the real watchdog, a process in either function ran for the whole 90 s of the test, and one in a plain sleep was killed.

**Cost.** Two wakeups a second during such a wait.

**Test.** `tests/workers/test_planned_waits.py`.
