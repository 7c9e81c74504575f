# A quorum outage charged the share of examples six times

**Found** by an independent test of versions. After a data command, a site paid for its share of examples on every attempt during a quorum outage.
It reached the limit of six releases, and the version was then held as if the site had added examples.

**Cause.** The node kept a paid comparison until a quorum had stored its cost, but dropped a paid share.

**Fix.** A paid share is kept, [now in the budget file](restarts-repeated-the-example-share.md), and sent once a quorum has its cost.

**Tests:** `test_example_share_leaves_only_once_its_cost_is_confirmed` and `test_example_share_is_released_once_after_each_data_command`.
