# Site weights and relays made the budget run out early

**Found.** An independent test of privacy. With `reference_note_count`, a budget lasted 5 of 20 planned
visits. With members that only relay, the others reported far more often than the pacing allows.

**Cause.** A step's allowance assumed `steps_per_visit` at every site. The pacing divided the paying sites by
all members, although evaluators are drawn from the sites that train.

**Fix.** The allowance uses the site's own step count. The pacing uses the chance that a training site is
drawn.

**Cost.** A heavier site's steps have more noise each. A consortium with relays measures fewer versions.

**Test.** `test_budget_of_a_site_with_more_steps_per_visit_lasts_the_planned_visits` and
`tests/evaluation/test_report_pacing.py`.
