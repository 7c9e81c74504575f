# A read-only share blocked the start after the second reboot

**Found by** a review of [the last-run copies](../last-run-copies.md), and then reproduced. The node exited with "cannot read", although the file was readable.

**Cause.** A run lists the `last-run.*` files that it can write, and the next start reads those. A copy on a read-only share was therefore read once,
and was then on no list. It counted as unavailable, and a reboot without that evidence fails closed.

**Fix.** Each start also reads the copies on mounted shares that it cannot write. They are evidence of a restore like the others. A directory without
the file on a local file system still counts as a bare mount point. Adding such copies to the writable ones was rejected: a failed write makes each restart count as a reboot, and refuses the start after a restore.

**Cost.** None. As before, a copy that cannot be written does not reveal an image from the time since, and the site releases nothing meanwhile.

**Test.** `test_read_only_share_allows_every_reboot_and_still_shows_an_image` in `tests/node/test_missing_share.py`.
