# The promise check trusted a site's reported readiness

**Found by** an independent review of the promise check.

**Cause.** After a fault, a site's wait counted only once its own status said that it was ready. A site that wrongly stayed unready
was exempt from P5 until the episode ended, for up to the 120 s of the liveness check.

**Fix.** The allowance ends 10 s after the harness has undone the episode's last fault, started its last node, or finished a recovery
or a declaration. A status can only end it sooner.

**Cost.** A machine on which a node needs more than 10 s to start its worker and connect can fail the check.

**Test.** `test_wait_of_a_faulted_site_counts_from_its_return` in `tests/testbed/test_promise_checks.py`.
