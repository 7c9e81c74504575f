# A 0.3.0 state directory that was overwritten in place counted as a reboot

**Problem.** Release 0.3.0 stored only the inodes and one change time of its marker. `cp -a` over the existing files changes the
change times and nothing else. So do `chown -R`, `chmod -R`, `cp -al` and `tar --atime-preserve`. In a direct upgrade with a reboot, no
field of `statx` tells them apart, so one of the two groups must be misjudged.

| Such a directory counts as | Cost of the error |
|---|---|
| Rebooted (0.5.0) | A restore that changed no weight file goes unnoticed, and its lost votes with it |
| **Restored** | The site catches up like an empty one. If most sites do that at once, the walk needs `parallax recover` |

Missing evidence is no proof, so it now counts as restored. An upgrade without a reboot has the counter in memory, and is unaffected.

**Test.** `test_markers_of_release_0_3_0_keep_their_meaning` in `tests/storage/test_continuity.py`.
