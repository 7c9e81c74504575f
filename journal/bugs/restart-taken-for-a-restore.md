# A plain restart was taken for a restore

**Found by** an independent test of [the neighbors' evidence of disk images](../ended-generations.md), on nine real nodes. It was a regression of that fix, and was never released.
A site restarted on its intact disk while the walk lacked a majority, fetched the rows that it had missed, and lost its links for a moment. It then logged `restore_detected`, and five intact sites stayed paused.

**Cause.** Its neighbors reported the rows that this same process had stored. The site compared them with what its disk had at the start.

**Fix.** A neighbor's status has the `boot_id` of its process, in an appended field, and `RowsSeen` repeats it. A process ignores its own report.
Comparing with the current anchor instead would miss an image that has just caught up through another neighbor.

**Cost.** At most nine bytes in each status.

**Test.** `test_rows_that_a_restarted_site_has_fetched_do_not_count_as_lost`.
