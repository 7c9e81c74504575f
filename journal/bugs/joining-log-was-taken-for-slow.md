# At a great depth, a site that joined the log was dropped as slow just before it had caught up

**Found by** [a traced run of 2,000 real nodes](../full-size-runs.md#why-checkpoints-were-late) at depth 384.

**How it showed.** Five learners reported a lagging log within 50 s. An acceptor that returned after such a report made the next 7 to 10 s later, each time, until it was replaced.

**Cause.** Every author whose diff waits for the token sends it to a new site of the log. That was about 400 diffs and 80 MB at once. Their checks filled the compute threads for 5 s, ahead of the diffs that records named and of the
weights from which the log starts. The site then exceeded the limit of 5 s, got no more diffs, and lost what it had done. The next attempt cost the same, and another acceptor a replay of its log.

**Fix.** At most two diffs that no record has named are checked at a time, so the third thread is free for the log and for checkpoints. A new log's lag does not count until the token has passed as many updates as the depth.

**Cost.** A learner that is really slow is dropped later by that time, which is 10 s at depth 384. It is still named only once its log is current.

**Tests.** `test_named_diff_is_checked_before_the_diffs_that_wait_for_the_token` and `test_new_log_has_until_the_waiting_diffs_are_used_to_catch_up` in `tests/engine/test_overloaded_log.py`.
