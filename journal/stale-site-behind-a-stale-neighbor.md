# A stale site behind a stale neighbor stays on the route

**Found by** a simulation of sites that cannot catch up. **It is open.**

**How it shows.** Two sites are cut off until no ledger row and no [list of elections](absent-site-never-caught-up.md) reaches their anchor. One gets its links back, and
reports that it cannot catch up. The other, whose only neighbor it is, considers itself caught up and reports no pause. It refuses each token, so every round costs a
regeneration: seven simulated sites saved 12 updates in 30 s, with six regenerations. Nothing is lost.

**Cause.** Only a neighbor's status starts the check of ancestry, and the stale neighbor's anchor is as old as the site's own.

**Considered.** Starting the check at a refused proposal is not enough, because the site counts as caught up again as soon as it knows as much as the majority did at its start.
It would have to remember the distant anchor, and forget it when that site is restored. That has not been tried.

**Way out.** Empty the neighbor, as its status says. The site then sees a current anchor, and reports the same.

**Test.** `test_stale_site_behind_a_stale_neighbor_leaves_the_route` in `tests/engine/test_stale_and_revoked_sites.py`, as an expected failure.
