# In an overload, logs that were only late fetched complete weights from each other

**Found by** a starvation of 120 real nodes, and then by counting the requests for weights in [its simulation](../ending-an-overload.md#the-logs-repairs).

**How it showed.** With a fifth of the CPU time, the walk kept 5 to 8% of its rate. Healthy acceptors were replaced, and the coordinator changed every few seconds.

**Cause.** Every limit was absolute, and its expiry added work.

- A record that was 0.2 s later than its commit restarted the log from complete weights. If all records were that late, the gap never closed, although the log advanced.
- A log that was a second behind counted as slow, also when a quorum needed several seconds. It then got no diffs, and had to restart later.
- A request for weights or for a checkpoint timed out after about 2 s, and the next acceptor did the same work.
- An acceptor's own queue of messages counted as suspensions, which moved the coordinator's role, with all votes and receipts.
- Requests for reservations and leases, and proposals of batches, were repeated at fixed intervals.

**Fix.** `engine/overload.py` measures how far the token runs ahead of the commits. A quorum decides that, so one slow acceptor cannot excuse itself. The limits of a late record, a lag and a download grow with it, up to tenfold.
A log that advances does not restart. A site waits for its checkpoint while its turn is far. At a site of the log, only a time without any frame is a suspension. A repeated yield lasts longer, and `engine/retries.py` doubles the intervals while no link changes.

**Cost.** While no link changes, a record that is really lost restarts the log after 1 s instead of 0.2 s. If four or more acceptors are equally short of CPU time and the other sites are not,
they are replaced up to ten times later, or by the regular rotation. Paths no longer avoid an acceptor for its queue.

**Tests.** `tests/engine/test_overloaded_log.py`, and seed 16 of `test_equal_load_replaces_no_acceptor`. There, the log of a former coordinator stayed 2.5 s behind while a commit took about a second. None of the first 60 seeds now replaces an acceptor, where two did.
