# A region behind a full link got no version, and refused its reads

**Found** in the simulator: 120 sites, 14 of them behind one link of 10 Mb/s. Those 14 stored no version in 60 s, and 22 of about 190 reads in one window were refused.

**Cause.** Priority was strict. The checkpoints for the region's visits kept the link full, so versions, ledger rows and copies never left the queue.

**Fix.** Once 4 MB of checkpoints have overtaken such a frame, those frames get a quarter of the link. Control frames, the token and staged diffs still go first.
In the same simulation every site then stored each version, and no read was refused after the start.

**Test.** `test_version_gets_a_share_of_a_link_that_checkpoints_keep_full` in `tests/overlay/test_pacing.py`.

**Cost.** While a version crosses a full link, the checkpoints on it take a third longer.
