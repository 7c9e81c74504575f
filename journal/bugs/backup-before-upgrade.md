# A backup before the upgrade from 0.3.0 counted as a restore

**Found by** an independent test of upgrades.

**Symptom.** After `tar --atime-preserve` or `chown -R`, an upgrade and a reboot, the walk needed `recover`.

**Cause.** Release 0.3.0 stored the marker's change time, which both commands alter.

**Fix.** If it differs, the marker must have been created and last modified by the stored time, and no
file may show that a tool restored its times.

**Cost.** `touch` of that marker still counts as a restore, because `cp -r` in place leaves the same times.
One restore leaves the same times as `chown`, and now looks like a reboot: an overwrite in place, just
before the upgrade and a reboot, that had to create no weight file and left no newer one.

**Test.** `test_markers_of_release_0_3_0_keep_their_meaning`.
