# The check of a backup could take its weights from memory

**Found** by a review of the [rereads of backups](backup-damaged-in-place.md), and reproduced in the simulator. No release had the bug.

**Symptom.** A site whose backup was a log of over 24 diffs, as that of a former acceptor is, kept its receipts although the snapshot under that log was overwritten.

**Cause.** The check used the ordinary load, which replays a long log from the newest weights in memory. With the checked weights themselves in memory, it read no file.

**Fix.** The check reads every file.

**Test.** `test_check_rereads_a_long_log_whose_weights_are_in_memory` in `tests/engine/test_backup_checks.py`.

**Cost.** Such a site replays its whole log for each check, within the limit of a fifth of its time. A round's snapshot normally ends those checks within a second.
