# A download failed at the limit of threads

**Found by** an independent test of process limits, as a traceback in the node's log.

**Cause.** The [earlier fix](thread-limit-crashed-node.md) missed two uses of threads in `serving/version_routes.py`. The pool that
reads archives raised after the headers were sent, which cut the download off. The finalizer that closes an archive raised too.

**Fix.** The pool is a `RetryingExecutor`, which is now in `threads.py` so that `serving` may import it. If no thread can start,
the finalizer closes the file itself. The node has no other plain pool. That of the training worker starts its only thread with
an empty job, before any charge.

**Cost.** At the limit, closing an archive blocks the event loop for about 25 ms per 64 MB.

**Test.** `tests/serving/test_download_thread_limit.py`.
