# The status showed "epsilon 8.54 of 4"

**Found.** An independent test of the operator's tools, after epsilon was lowered from 8 to 4.

**Cause.** Past releases are counted again at the new order, which is a loose bound. Nothing said so.

**Fix.** `status`, `doctor` and the dashboard say so whenever the value exceeds the limit.

**Cost.** None.

**Test.** `test_epsilon_above_a_lowered_limit_is_called_a_loose_bound`.
