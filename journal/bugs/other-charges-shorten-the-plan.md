# Other charges shortened `planned_visit_count`

**Found.** A review of the manual. Reports on training patients, dropped early visits and surveys beyond
the reserve are charged to the training budget, and the site then got fewer visits than planned.

**Cause.** A step's allowance followed from the spent share alone, so any charge advanced the schedule.

**Fix.** None of these can go uncharged, and no fixed reserve is enough, because dropped visits have no bound.
So the remaining visits share what is left, in the proportions of the schedule. That needs the number of committed
private visits. The token's data position is not that: it counts steps, also those without privacy. The budget
now counts each charge that is the first beyond the token's position, and the members store the count with
the costs. Files of earlier releases start from an upper bound of it.

**Cost.** After such charges, later steps have more noise. A rest below a millionth of the budget counts as spent.

**Test.** The two `test_budget_lasts_the_planned_visits_beside` tests in `tests/training/test_budget_recovery.py`.
