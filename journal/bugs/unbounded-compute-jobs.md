# Nothing bounded the compute queue, or the replays that other sites could request

**Found** by a review of the code against the rule that every queue has a bound.

**Cause.** Each request for logged weights, other than a copy, started a replay of its own, also when the same site repeated it after a timeout. Jobs waited for a thread without a limit, with their data.

**Fix.** Requests for the same weights share one replay. Beyond two replays, a request waits, unless the token needs it. A process has at most 1,024 compute jobs, and further ones fail like one without memory.

**Tests.** The replays and the full queue in `tests/engine/test_retries_under_load.py`. The simulator uses the same queue as the node.

**Cost.** A third acceptor that restarts its log from the same source waits for one of the other two.
