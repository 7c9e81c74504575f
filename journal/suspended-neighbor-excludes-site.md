# A site leaves the route when its only neighbor is suspended repeatedly (open)

**Found by** a review of the bound on a site's wait, and shown in the simulator.

**Cause.** The silence of all of a site's links counts as its own outage. With one live link, that includes the neighbor's suspensions,
although the link never times out. The site is then off the route for up to 120 s after each turn, which is no bound in handoffs.
A second neighbor prevents it. No fix was tried: a handoff to that site has to cross the suspended one.

**Test.** `test_neighbor_of_a_suspended_site_stays_on_the_route` in `tests/simulator/test_suspended_site.py`, partly an expected failure.
