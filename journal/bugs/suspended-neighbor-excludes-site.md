# A site leaves the route when its only neighbor is suspended repeatedly (open)

**Found by** a review of the bound on a site's wait, and shown in the simulator.

**Cause.** The silence of all of a site's links counts as its own outage. With one live link, that includes the neighbor's suspensions,
although the link never times out. The site is then off the route for up to 120 s after each turn, which is no bound in handoffs.
A second neighbor prevents it.

**Attempt.** Ignoring those outages gave the site 34 updates in 195 simulated seconds instead of 1. But each of its handoffs crosses the suspended site,
so the other five sites fell from 469 updates to 175. That is the [stall](../../docs/network.md#failure-detection) that the exclusion prevents, so it was not kept.

**Test.** `test_neighbor_of_a_suspended_site_stays_on_the_route` in `tests/simulator/test_suspended_site.py`, partly an expected failure.
