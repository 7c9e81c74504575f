# A slow disk failed `/readyz`

**Found by** an independent test of [the fix for slow disks](slow-and-hung-disks.md). At 1.2 s per `fsync`, all five sites
returned 503 while they saved updates and answered queries, so a load balancer would have had no backend.

**Cause.** The alarm for a slow disk uses `storage_error`, and readiness took any such error for a failed write.

**Fix.** The status has `is_storage_slow`, which is true only while writes complete. Such a node is ready, and its alarm stays.

**Cost.** None.

**Tests:** `tests/serving/test_access.py`, `tests/engine/test_disk_faults.py`.
