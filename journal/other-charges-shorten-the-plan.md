# Other charges shorten `planned_visit_count` (open)

**Found.** A review of the manual. Reports on training patients, dropped early visits and surveys beyond
the reserve are charged to the training budget, as in 0.4.0, and the site then gets fewer visits than planned.

**Cause.** A step's allowance follows from the spent share alone, so any charge advances the schedule.

**Why it is open.** Reports and surveys are releases, and a dropped visit may have been sent, so none can go
uncharged. No fixed reserve is enough, because dropped visits have no bound. Spreading what is left over the
remaining visits would work, but needs a count of committed private visits that survives restores. The
token's data position is not one: it counts steps, also those without privacy. That was not built.

**Test.** `test_budget_lasts_the_planned_visits_beside_a_report_on_training_patients`, an expected failure.
