# `verify` passed withdrawn weights

**Found by** an independent test of the clients. With a cut-off site as the first `--url`, `verify` passed although the second site reported the withdrawal, and `query` had just been refused.

**Cause.** It had its own check, which read one site's list. The [rule of the other clients](../client-withdrawals.md) had passed it by.

**Fix.** It asks all its sites, and reads the user's stored withdrawals. It names each site that sent no list. That is no failure, because several URLs have always meant that one answer suffices.

**Cost.** It waits up to 10 s for a site that hangs.

**Test.** `test_verify_fails_if_any_site_reports_or_has_reported_the_withdrawal` in `tests/serving/test_client_withdrawals.py`.
