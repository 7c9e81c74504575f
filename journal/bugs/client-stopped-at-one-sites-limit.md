# The client stopped at one site's request limit

**Found by** an independent reading of the client, and reproduced with two servers.

**Cause.** The client took every status 400 or 413 as a refusal that all sites would repeat. But each site sets its own
`max_completion_tokens` and `max_request_bytes`, and the guide says that the URLs are tried until one answers.

**Fix.** A 413, and a 400 whose `param` is `max_tokens`, fail over. If no site answers, the error is still a `ConfigurationError`,
and now names each site's cause. Other 400s fail at once, so a manifest that one site's safety check refuses goes to no other.

**Cost.** A request above every site's limit is sent to each of them. If another site is temporarily unavailable, the client retries
for `retry_timeout_s`, and raises `ReadRefusedError`.

**Test.** `test_request_above_the_limit_of_one_site_fails_over` in `tests/serving/test_client.py`.
