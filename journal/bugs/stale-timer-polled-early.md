# A site of the log polled more often than its limit

**Found by** `test_events_at_a_site_of_the_log_share_polls`, once other changes had moved a turn of the coordinator into its window.

**How it showed.** 260 polls in 2 s, where the limit of one in 12 ms allows 167 beside ticks and turns.

**Cause.** A tick or a turn can serve a request for a poll before its timer. That timer then served the next request early, and so did each one after it.

**Fix.** A timer serves only the request for which it was set, unless the site has the token. Walks below 20 updates a second have no limit, and are unchanged.

**Test.** That one, in `tests/engine/test_fast_walk.py`.
