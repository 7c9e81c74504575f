# A node with a hung disk ignored SIGTERM

**Found by** reading the stop path, prompted by an independent test that blocks `fsync` and then sends SIGTERM.

**Cause.** After the drain, the node joined its disk thread without a timeout.

**Fix.** After 30 s it logs `storage_failed` and exits with status 1. For the store that is a crash, which it survives.

**Cost.** Writes that a very slow disk still has queued then are dropped. No vote or save was confirmed for them.

**Test:** `tests/node/test_drain.py`.
