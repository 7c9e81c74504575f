# A backup that was damaged in place still counted

**Found by** the author of the rule for backups, who stated it as a limit.

**Symptom.** A site outside the log kept running while one of its weight files was overwritten or deleted. Its receipt counted until a rebuild read the file, and the loss of the log then lost saves.

**Cause.** A receipt ended with its process or with a failed read, and nothing read the file.

**Fix.** Every 5 s the coordinator asks the sites on which the witnessed record depends to reread their files, and at once after a revocation, since other files then count.
Complete weights are verified by their hash, and a diff by the hash in its record. A failure revokes the site's receipts, and the usual repair follows.
We did not let every site scrub all of its files: most of those count for nothing, and 600 sites would each decode a version again and again.

**Cost.** Normally one site decodes one snapshot every 5 s, for at most a fifth of its time. A read can come from the page cache, so it does not show damage to the medium alone.

**Tests.** `tests/engine/test_backup_checks.py`. The schedules that lose the log no longer undo flipped bits first.
