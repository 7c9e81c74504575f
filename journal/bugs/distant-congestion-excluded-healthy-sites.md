# Congestion on a distant link took healthy sites off the route

**Found by** an independent test of links. Three real nodes reached five others through one link, which carried 24 kb/s for 20 s.
Two sites with healthy links then waited 60 to 69 updates for a turn, where the bound is 24.

**Cause.** [A regenerated turn](regenerated-turns-were-no-failures.md) counted against its holder without evidence about its links.
A running holder gets its turn again after a regeneration, so one incident made two failures.

**Fix.** The turn counts only if each of the holder's links had a late round trip in the last 120 s. The same sites now wait at most 13 updates.

**Failed attempt.** Keeping lost turns and counting them once the measurements arrived took a throttled site off the simulated route no sooner.

**Cost (open).** A site whose uploads are all throttled slows the walk for about 60 s on real nodes instead of 30 s, and for as long as one of its links shows no late round trip.
`test_site_whose_turns_are_regenerated_leaves_the_route` keeps its limits and is an expected failure.

**Tests.** `test_turn_that_a_distant_link_delays_is_no_failed_visit` and `test_regenerated_turns_count_once_all_links_are_congested` in `tests/engine/test_congested_links.py`.
