# A quorum outage charged the share of examples six times

**Found** by an independent test of versions. After a data command, a site paid for its share of examples on every attempt during a quorum outage.
It reached the limit of six releases, and the version was then held as if the site had added examples.

**Cause.** The node kept a paid comparison until a quorum had stored its cost, but dropped a paid share.

**Fix.** The node keeps the share, and confirms its cost before it reads notes again. It drops the share if the budget was restored since the charge.
No format changes.

**What remains.** The share and the count of releases are in memory. Each restart costs one release, charged to the budget, and resets the count.
Storing them was not attempted.

**Tests:** `test_unconfirmed_example_share_is_kept_unless_its_budget_was_outdated`, and the expected failure
`test_limit_on_example_share_releases_holds_across_restarts`.
