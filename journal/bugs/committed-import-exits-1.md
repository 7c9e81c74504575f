# A committed import exited with status 1

**Found.** An independent test of note imports. Its report went to a full disk.

**Cause.** Errors after the commit reached the general handler.

**Fix.** A failed report gives status 3. A failed switch to the write-ahead log is left to the next
transaction.

**Cost.** None.

**Test.** `tests/notes/test_prepare.py`.
