# A missing share hid a restored disk image

**Found by** a review of the documented limits. With the share of `notes.privacy_budget_copies` unmounted, or silent for 5 s, a restored image counted as a reboot.

**Cause.** An unreadable `last-run.*` file was treated like one that shows no later run.

**Fix.** After a reboot the node exits with the cause and the remedy until it has read every copy. That includes an empty mount point, because the database lists the files of its last run. `../last-run-copies.md` has the options.

**Cost.** Such a site does not relay or answer until its share is back. In a container or on ZFS that applies to every restart. It could not train without the share before either.

**A gap in that fix,** found by an independent test on a real node: a restart without the share wrote a new copy into the bare mount point, and later reboots read that one.
A start now creates a copy only at its first use or after a restore. The same test then found that a share which is mounted later never got one, and blocked the next reboot.
So a running node also creates it on any file system other than the root's and the state directory's. A bare mount point on a third local file system still hides the gap.

**What stays.** An image that is under about a second older than the node's last write.

**Test.** `tests/node/test_missing_share.py`.
