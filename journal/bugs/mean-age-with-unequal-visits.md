# Very unequal visits raise the mean planned age (open)

**Found.** An independent test with 24 sites at a fixed depth of 10: 18 visits of 2 s, three of 4 s, two of 8 s and one of 15 s.
The mean planned age settled at 11.6 to 12, although [the manual](../../docs/lookahead.md#how-it-works) promises the depth to within one.
Four simulated seeds give 11.6, 11.6, 11.7 and 11.0, and equal visits give 10.0.

**Cause,** by reading only. `get_start_distance` counts a site that needs more than a round by the share of its turns that should have an update,
and gives the others the rest. Such a site is planned for an age of a whole round, and has more updates than that share. The window is also rounded up.

**Fix.** None yet. A change of the start distances shifts the rate of every walk with lookahead, and needs its own measurements.

**Test.** `tests/simulator/test_unequal_visits.py`, an expected failure.
