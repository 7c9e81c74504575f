# The link of a slow member was always full

**Found by** an independent test of overload, on 9 and 13 real nodes without any fault.

**Symptom.** A member on a slow, correctly declared link never trained, stored no version and answered reads with 503.

**Cause.** There were three.

- As the only member outside the log, it was sent every diff as a backup, at a higher priority than its checkpoints and versions.
- A site that gets no diffs joins the log when commits stall, since a commit may need it. It took each gap of a second between two bursts of updates for a stall, even if it had no vote,
  and fetched complete weights each time.
- All links of a site shared one limit for queued bulk frames, so the urgent backlog of one slow link displaced the versions of all other neighbors. This one was found by reading.

**Fix.** Up to 16 members there are [no backups](../backup-evidence.md), and above that the slow sites are asked last. A stall needs an uncommitted record, and only a voter reacts to it.
At the limit of the queue, links that hold over a quarter of it give way first.

**Cost.** A slow member of a small consortium downloads weights once for the saves of each turn, and stays off the route while it owes two.
In the first case it now had 9 updates against 58 of a fast member, and all 4 versions, with its link half full. In the second it answered 26 of 27 reads.

**Tests.** `tests/engine/test_slow_members.py`, and `test_slow_link_with_urgent_frames_leaves_queue_memory_to_the_others` in `tests/overlay/test_pacing.py`.
