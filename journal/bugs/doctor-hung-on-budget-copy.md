# doctor hung on a budget copy

**Found.** An independent test of the privacy fixes, with a FIFO in place of a share that hangs.

**Cause.** The timeout covered only `stat`, which can succeed while reads hang.

**Fix.** The probe reads the file. A share that first hangs in the moment after the probe still blocks `doctor`.

**Test.** `test_copy_that_answers_stat_but_no_read_is_named`.
