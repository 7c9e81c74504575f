# The end of the training hours dropped a charged visit

**Found.** An independent test under load. Under lookahead, the last visit of each window was charged and never committed.

**Cause.** The site left the route when the window closed, so the token never came for its result.

**Fix.** The site stays ready while it has an early visit. It has at most one, so it starts none outside the hours.

**A regression of this fix.** An independent test turned lookahead off at the only ready site, which then trained after its
hours. A holder checked its early visit only when a turn asked for it, and without lookahead none did, so the site kept the
visit and stayed ready. It now drops it (`test_only_ready_site_drops_its_early_visit_when_lookahead_ends`).

**Privacy.** The visit began within the hours, and is charged and reserved as any other. An objection to the settings or
an unknown spending still ends the readiness at once.

**Cost.** The site is shown as ready for up to a round after the window.

**Test.** `test_site_stays_ready_after_its_hours_only_for_an_early_visit` in `tests/node/test_budget_guarantee.py`.
