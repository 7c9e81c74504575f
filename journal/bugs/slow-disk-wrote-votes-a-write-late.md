# A slow disk wrote many votes one write late

**Found** by tracing the writes in the two expected failures for a slow disk that every quorum needs.

**Cause.** On such a disk, the database's next write is composed as late as possible, after the operation before it. It was composed when *any* operation ended, such as the deletion that precedes
a write of weights. It then waited behind those weights without their vote, which took a further write.

**Fix.** It is composed once all submitted operations have ended.

| Simulated, seeds 0 to 2 | Before | After |
|---|---|---|
| Three sites, one with 5 s a write: updates in 360 s | 25, 26, 25 | 31, 31, 31 |
| Four sites, one with 1.4 s a write: versions in 5 minutes | 12, 13, 12 | 13, 14, 13 |

**Test.** `test_write_that_follows_the_weights_on_a_slow_disk_has_their_vote` in `tests/engine/test_disk_faults.py`.

**Cost.** None is known. Disks whose writes take under half a second are not affected.

**Still open.** Both expected failures remain. The first save after the disk becomes slow needs six writes, and versions come 2.7 times a minute instead of 3.
Letting the database overtake queued weights too brought that first save forward, but left 2.0 versions a minute and fewer updates, so it was dropped.
A version still waits for a round before it spreads, and for another before it is served.
