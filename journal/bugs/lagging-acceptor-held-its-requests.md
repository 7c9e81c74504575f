# An acceptor whose log was behind held the requests for checkpoints without a word

**Found by** [a traced run of 2,000 real nodes](../full-size-runs.md#why-checkpoints-were-late).

**How it showed.** Whole cohorts logged `fetch_timed_out`, while their acceptor held the due requests for up to 14 s and computed nothing.

**Cause.** An acceptor that reports a lagging log gets no more diffs. It kept its requests, and the sites chose their source only once. Each left at its own timeout, so the next acceptor built several checkpoints for one cohort.

**Fix.** An acceptor whose log is behind answers the requests that have been due for 0.5 s with `CheckpointRefused`, and the cohort moves on together. A site also leaves a source that reports a lag, which covers acceptors of release 0.6.0.

**Cost.** One new message, which release 0.6.0 ignores. Its sites time out as before.

**Test.** `test_sites_leave_an_acceptor_whose_log_is_behind_without_a_timeout` in `tests/engine/test_overloaded_log.py`.
