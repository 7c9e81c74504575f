# Three isolated hangs kept a ready site off the route

**Found by** an independent test of the fix for [intermittent hangs](intermittent-hang-stalls-walk.md), which had caused it.
With ten successful visits before each hang, a site of six waited 16, 56 and 278 updates, against a bound of 22.

**Cause.** Only 16 successes in a row reset the count of failures, however little of the walk's time the failures had taken.

**Fix.** Successes in a row also reset it once they span as much time as the counted failures took. Where a round outlasts
the deadline, two suffice. A smaller fixed count was rejected, because it would let a hang take most of a small consortium's time.

**Cost.** Failures that this rule forgives can take up to half of the walk's time. A site whose failures take more is still excluded.

**Tests:** `tests/simulator/test_failed_visits.py`, `tests/testbed/test_promise_checks.py`.
