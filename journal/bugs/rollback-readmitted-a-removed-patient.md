# A rollback of the file system readmitted a removed patient

**Found by** a review of the documented limits. After a restore of the machine's image, the node trained on a removed patient again, with no error.

**Cause.** All evidence of a removal was on the restored machine.

**Fix.** The neighbors remember when the command ran: see `../removals-after-a-rollback.md`, which has the cost and what stays.

**Tests.** `tests/node/test_removal_backup.py`. The expected failure `test_rollback_of_the_whole_file_system_is_noticed` stays for a site without a node. When it ran first,
it failed in its set-up, and so would have hidden a fix. It now fails only at its last check.
