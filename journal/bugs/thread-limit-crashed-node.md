# A node crashed when it could not start a thread

**Found by** an independent test of process limits.

**Cause.** The budget's exchange, the thread pools and the removal monitor start threads on demand, inside engine callbacks, where any
exception ends the process. The same exception in the reload of certificates ended a neighbor's dial loop.

**Fix.** A pool keeps its jobs queued, logs `thread_not_started` and retries every second. The exchange, and a visit whose removals
cannot be monitored, fail with an error that names the limit. A reload keeps the current certificates. Failing a pool's job would be wrong:
the standard executor queues it before it starts a thread, so it could still run.

**Cost.** Memory that runs out inside an engine callback still ends the process, because the engine's state is then undefined.
A stop at the limit has no deadline for a hung disk.

**Test.** `tests/node/test_thread_limit.py`.
