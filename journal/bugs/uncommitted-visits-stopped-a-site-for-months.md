# Uncommitted visits stopped a site for up to months

**Found.** A review of the manual. After a fault of a week, a repaired site waited for a month, unless someone deleted a file.

**Cause.** The wait after charged and uncommitted visits grew by a factor of 6 without a bound.

**Fix.** It ends at 6 hours. Two alternatives were rejected on paper. Reaching the cap after five visits keeps the first
day at 8 visits, but a few bad minutes would then stop a healthy site for hours. Cheaper trial visits have smaller diffs,
which can be committed where a full one is not. That would reset the count, and cost more than the cap does.

**Privacy.** Each attempt is charged, so the limit holds as before.

**Cost.** A fault that nobody repairs costs 11 visits on the first day instead of 8, and then 4 a day instead of 12 in a
year. That can spend a whole budget in eight months. A healthy paced site has 29 visits a day.

**Test.** `test_updates_that_are_never_committed_are_retried_four_times_a_day` in `tests/workers/test_repeated_failures.py`,
which replaces the test of 8 visits in the first day.
