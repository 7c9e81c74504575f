# A stale site behind a stale neighbor stayed on the route

**Found by** a simulation of sites that cannot catch up.

**Symptom.** Two sites were cut off until no ledger row and no [list of elections](absent-site-never-caught-up.md) reached their anchor. One got its links back, and
reported that it could not catch up. The other, whose only neighbor it was, considered itself caught up and reported no pause. It refused each token, so every round cost a
regeneration: seven simulated sites saved 12 updates in 30 s, with six regenerations. Nothing was lost.

**Cause.** Only a neighbor's status started the check of ancestry, and the stale neighbor's anchor was as old as the site's own.

**Fix.** A site with a stale neighbor and no new certificate for 4 s asks random distant sites about its ancestry. It treats the anchor in an answer like a neighbor's
while the sender's process runs and is reachable. A restore ends that process, so the anchor cannot outlive its history.

**Rejected.** Starting the check at a refused proposal: the site counts as caught up again as soon as it knows as much as the majority did at its start.

**Cost.** During a pause, each neighbor of a stale site sends up to two such requests a second.

**Test.** `test_stale_site_behind_a_stale_neighbor_leaves_the_route` in `tests/engine/test_stale_and_revoked_sites.py`.
