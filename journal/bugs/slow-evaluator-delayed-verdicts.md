# One slow disk delayed every site's publications

**Found by** a review of the fix for [slow disks](slow-and-hung-disks.md). In the simulator, one of five sites at 0.7 s per write
cut the publications from 30 to 5 a minute at an interval of 2 s, without a `storage_error`. With four sites and 1.4 s there were none.

**Causes.** A site evaluated a version only once it had stored it, behind all earlier writes, and a small consortium's
verdict waits for every site. And where each commit needed the slow disk, a version was not yet committed, and so had not
begun to spread, when the holder took it for lost and staged another.

**Fix.** A site evaluates weights that still wait for its disk from memory. The time after which a version counts as lost
starts at its commit.

**Rejected.** Not waiting for the slow site, which may be the only one with its task. So a site whose link is too slow
for a version in time still delays each verdict of a small consortium, by up to the evaluation's timeout.

**Cost.** While its disk is slow, a site keeps the up to four adapters of its last evaluation in memory, to spare the reads.
The holder that publishes a version still has it on its own disk.

**Test:** `tests/engine/test_disk_faults.py`.
