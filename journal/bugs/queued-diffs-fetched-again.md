# Sites behind a backup link fetched the diffs that were queued on it

**Found by** `test_slow_backup_link_causes_no_regeneration`, after an unrelated change of timing.

**Symptom.** A backup link of 0.05 Mb/s had 45 s of diffs in its queue. Checkpoints waited behind them, the token stood still for 36 s, and a download of weights timed out.

**Cause.** A site that follows the log fetches a named diff if the author's copy is overdue. That timeout assumed the rate of the slowest usual link. Each of the six sites behind the backup link
therefore asked for each diff, which crossed the link seven times.

**Fix.** While the network depends on a backup link, the timeout follows the path from the author, and allows for a queue of 16 diffs.
With seeds 0 to 9, the test's 60 saves took 31 to 142 s before (median 131; two seeds violated P5), and 28 to 75 s after (median 51).

**Cost.** In such a network, a diff that was really lost is fetched later: after twice the path's transfer time without any diff, or 18 times that while others arrive.

**Test.** `test_diffs_that_are_queued_on_a_backup_link_are_not_fetched_again` in `tests/engine/test_diffs_in_transit.py`.
