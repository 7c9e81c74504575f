# A restore during the upgrade from 0.4.0 overcharges after a lowered epsilon (open)

**Found by** an independent test of the budget. Epsilon had gone from 8 to 6, and a site's share rose from 46% to 86%.

**Cause.** 0.4.0 announced one total per Renyi order, without a sequence. The total at the lower order may therefore be the newer, and it
bounds nothing at the higher one, so the filter stays at the lower order.

**Not changed.** Trusting the total at the current order would refund releases if epsilon had been raised and lowered again.
A budget file from the time of the upgrade gives the exact cost.

**Test.** `test_total_that_0_4_0_announced_under_a_lowered_epsilon_is_restored_exactly`, an expected failure.
