# A restore during the upgrade from 0.4.0 overcharged after a lowered epsilon (partly open)

**Found by** an independent test of the budget. Epsilon had gone from 8 to 6, and a site's share rose from 46% to 86%.

**Cause.** 0.4.0 announced one total per Renyi order, without a sequence. Only the newest is complete, so the site counted the largest total against the limit of the lowest order.

**Fix.** Each total has a filter at its own order, and a release must pass all of them. Whichever total is the newest, its filter has then been enforced.
The share is the highest of them. As before, this assumes that 0.4.0 itself had lost no release.

**What no fix can remove.** The old total can have the highest share. Totals of 0.889 at order 4 and 1.164 at order 5 count as 65% at epsilon 6, and are truly 45%
if epsilon went from 8 to 6. But a release with noise 0.601 at epsilon 6 and then one with noise 0.537 at epsilon 8, both at a sample rate of 0.01, give the same totals and a true 157%.
Only the filter at order 4 keeps that site within epsilon 6. A budget file from the time of the upgrade gives the exact cost.

**Tests.** `test_total_that_0_4_0_announced_under_a_lowered_epsilon_is_restored_exactly`, `test_outdated_total_of_0_4_0_at_the_current_order_refunds_nothing`,
and the expected failure `test_large_total_of_0_4_0_from_before_a_lowered_epsilon_is_restored_exactly`.
