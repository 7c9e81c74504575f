# Each restart charged the share of examples again

**Found** by an independent test of versions. Nine restarts gave nine releases without a report, past the limit of six, so a crash loop drained the held-out budget.

**Cause.** The last share and the count of its releases were in the node's memory.

**Fix.** The worker stores both in the budget file, in the write that charges them. It repeats the share while the notes are the same, unless that split now exceeds
the limit: a share that never left may have been charged to an outdated file. The node confirms the spending before every private result, new or repeated.

The same loop could charge a whole report per restart during a quorum outage, because the node measured although its check for a quorum had just failed.
It now fails that evaluation at no cost. A report is charged twice only if the process ends between its charge and its confirmation.

**Cost.** One appended field in the budget file.

**Tests:** `test_restart_repeats_the_example_share_at_no_cost`, `test_limit_on_example_share_releases_holds_across_restarts`,
`test_stored_example_share_is_withheld_if_a_lost_cost_exceeds_the_limit` and `test_restarts_without_a_quorum_charge_no_report`.
