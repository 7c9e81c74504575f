# The client took a withdrawn version from a site that was cut off

**Found by** an independent test of the API.

**Symptom.** The first URL answered a pin with 410. `query` and `export` then got the weights from the second URL, and exited with 0.
By reading, the same happened to a read of the newest version, to a bulk job, and with the URLs in the other order.

**Cause.** The failover treated a withdrawal as one site's failure, and the client remembered nothing of it.

**Fix.** Withdrawals are stored beside the highest step, collected from all URLs, and checked after every read. See [the design](../client-withdrawals.md).

**Cost.** A new table in `min-step.db`, which 0.6.0 ignores, and the polls that the design describes.

**Tests.** `tests/serving/test_client_withdrawals.py`.
