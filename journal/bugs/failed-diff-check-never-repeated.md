# A diff whose check ran out of memory waited 8 s for its receipts

**Found.** The simulator's test of local errors, once its eight failures happened to hit the log's sites alone. The author passed four turns and logged `visit_failed`.

**Cause.** A failed check was repeated only when a record named the diff, or another copy arrived. Without a quorum of receipts no record names it,
and over stable links the author sends it again only after 8 s.

**Fix.** Once a second, a site repeats the failed checks of diffs whose author awaits a receipt.

**Cost.** One scan of the waiting diffs a second.

**Test.** `test_acceptors_check_a_diff_again_after_running_out_of_memory` in `tests/engine/test_local_errors.py`.
