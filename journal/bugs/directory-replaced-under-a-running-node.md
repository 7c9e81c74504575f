# A state directory that was replaced under its running node went unnoticed

**Found by** an independent test of the new [rule for backups](../backup-evidence.md), on 24 real nodes.

**Symptom.** An operator restored a site without stopping its node. The node went on training and saving, and its receipts still counted. The later loss of the log cost over 40 saves.

**Cause.** A restore was looked for only at the start. The process kept writing to its deleted database, without any error.

**Fix.** Each write first checks that `state.db` and `weights/` still have the inodes that the process holds open. Otherwise it fails, so the site reports a `storage_error`,
its receipts end, and it stays out until its restart. A site that writes nothing, as in a paused walk, notices only at its next write.
Files that are overwritten or deleted in place are still noticed only when they are read, or at the next start.

**Cost.** Two `stat` calls for each write.

**Tests.** `tests/storage/test_replaced_directory.py`.
