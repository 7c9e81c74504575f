# The promise check skipped the lookahead limits of abandoned records

**Found by** an independent review of the promise check.

**Cause.** The limits were checked on the final chain only. The weights of an abandoned record can have been served, or kept by the recovery.

**Fix.** Every branch is checked from the genesis, and an early visit's ancestor must be on the visit's own branch.

**Test.** `test_lookahead_limits_hold_for_abandoned_records` in `tests/testbed/test_promise_checks.py`.
