# A trainer that hung at every second visit took most of the walk's time

**Found by** an independent test of the fix for [failed visits](failed-visit-starves-site.md), which had caused it.
Six sites saved 84 of an expected 570 updates in 300 s, against 459 with a trainer that hung at every visit.

**Cause.** One success reset the count of failures, and a first failure is free.

**Fix.** The count starts over after 16 successful visits in a row, or [fewer that outlast the failures](isolated-hangs-excluded-site.md). Both checkers of the wait have their own
copy of that rule, and the simulator's now also has the limit in time.

**Cost.** Two unrelated failures without such a series between them cost a site up to 8 rounds. Where rounds are short, a trainer can still hold the
token for one deadline in every 17 rounds, which is the price of a free isolated failure.

**Tests:** `tests/simulator/test_failed_visits.py`, `tests/testbed/test_promise_checks.py`.
