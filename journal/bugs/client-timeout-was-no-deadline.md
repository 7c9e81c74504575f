# `query --timeout` was no deadline on a stalling link

**Found by** an independent test of the client. At 100 bytes every 4 s, `--timeout 5` took 57 s and never tried the second site.

**Cause.** It was a socket timeout, which restarts with each segment.

**Fix.** The request runs in a thread, for which the caller waits until the deadline. Uploads and the body of an export still only need
progress, because their size has no bound in time.

**Cost.** A thread for each request. An abandoned one lives until its response ends or stalls.

**Test.** `test_timeout_ends_a_response_that_arrives_byte_by_byte` in `tests/serving/test_client.py`.
