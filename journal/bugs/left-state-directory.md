# Old state kept its votes

**Found by** independent tests of storage and of histories.

**Symptom.** A site returned to the state directory that it had left in a move, counted as a witness,
and the walk went back without `recover`. Four sites rolled back a snapshot after a run that could not
see their runtime directory, kept their voter ids, and saved slots twice.

**Cause.** A matching counter proves that a directory has all of its own writes, not that the site
had no run since. Also, the rename of `restore-marker-N` was not synced.

**Fix.** Each run has a number, written to `last-run.*` beside the budget file, in the runtime
directory, and wherever the previous run wrote it. A database behind any of them is restored. The
counter holds only while the file system stays mounted, because a rollback needs a new mount; ZFS needs
none, so there it never holds. The directory is synced after every write of a value.

**Rejected.** A second counter in `/dev/shm`, which a real container does not see either. Mount ids,
which change at every start under systemd's sandbox.

**Cost.** One more fsync per vote. A restart after a remount, and every restart on ZFS, counts as a
reboot. Only ext4 was run; the XFS, Btrfs and ZFS cases follow from how the kernel identifies them.

**Tests.** In `tests/storage/test_continuity.py`, from `test_return_to_a_directory_that_the_site_left_is_a_restore` on.
