# With slow disks at all sites, a running walk was reported as paused

**Found by** an independent test of the fix for [slow disks](slow-and-hung-disks.md), which had caused it. Five sites at
1.2 s per fsync went on committing, while 66 of 70 samples of `status` said that no site was ready to train. A version
was also staged long before it was due, as if the walk had ended.

**Cause.** A slow site takes no token while it saves the last one, and advertised that like a missing trainer.

**Fix.** The advertisement tells the two apart. Only the route leaves out a saving site. Pauses, the list of sites,
the staging of a last version and the choice of evaluators count it as ready.

**Cost.** Advertisements have one more field.

**Test:** `tests/engine/test_disk_faults.py`.
