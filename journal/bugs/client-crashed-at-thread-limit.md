# The client raised `RuntimeError` at its limit of threads

**Found by** an independent test of the client, as a lead.

**Cause.** Each request starts a thread for its [deadline](client-timeout-was-no-deadline.md), and the failure was not handled.

**Fix.** A `ParallaxError` names the limit, and no site is blamed. Sending without a thread would have given up the deadline.

**Cost.** None.

**Test.** `test_thread_limit_of_the_client_is_explained` in `tests/serving/test_client.py`.
