# Very unequal visits raise the mean planned age (open)

**Found.** An independent test with 24 sites at a fixed depth of 10: 18 visits of 2 s, three of 4 s, two of 8 s and one of 15 s.
The mean planned age settled at 11.6 to 12, although [the manual](../../docs/lookahead.md#how-it-works) promises the depth to within one.
Four simulated seeds give 11.6, 11.6, 11.7 and 11.0, and equal visits give 10.0.

**Cause,** by reading only. `get_start_distance` counts a site that needs more than a round by the share of its turns that should have an update,
and gives the others the rest. Such a site is planned for an age of a whole round, and has more updates than that share. The window is also rounded up.

**Fix.** None. The only lever is the window of the typical sites, and it also sets the rate. Calculated for these sites, a window of 10 gives a mean planned age of 11.2 and 4.5 updates a second, and one of 11 gives 12.2 and 5.0.
Release 0.6.0 made 5.3, and `tests/simulator/test_ready_sites.py` requires 4.8. So this test and that one cannot both pass. [The rate was chosen](last-sites-of-a-tour-lost-updates.md#the-limit-on-deferral).

**Attempt.** A smaller window for the typical sites, simulated with seeds 0 to 2 of the test. Release 0.6.0 has the same bug, so no later change caused it.

| | Mean planned age | Updates a second |
|---|---|---|
| Release 0.6.0 | 12.2, 11.7, 12.1 | 5.4, 5.7, 5.4 |
| As shipped | 12.1, 11.4, 11.3 | 5.4, 5.3, 5.7 |
| A window smaller by one | 11.2, 11.2, 11.4 | 4.5, 4.5, 4.8 |
| Smaller by two | 10.1, 10.3, 10.2 | 4.2, 4.2, 4.2 |

Only the last keeps the promise, for 23% of the rate. An operator gets that trade with a lower depth. Each update's rate follows its own planned age, so no update is applied at too high a rate.

**Test.** `tests/simulator/test_unequal_visits.py`, an expected failure.
