# A site gave new receipts for backups that the same fault had destroyed

**Found by** the check of backups at each witnessed record, once other record hashes changed the timing of a test.

**Symptom.** A site failed to read one diff and revoked its receipts. The coordinator asked it again for two other diffs, which were missing too. It confirmed both, and records were witnessed without a backup.

**Cause.** A receipt rested on the index of files. A read stops at its first failure, so the index still listed the others.

**Fix.** After a failed read, the site reads each diff that it has appended, one at a time, and gives no receipt for one before that. The failure also causes a poll, so an idle site revokes at once.

**Cost.** One read of each such diff after a failure. Snapshots, and diffs of an earlier process, are not read again.

**Test.** `test_backup_is_made_again_after_a_site_finds_its_files_damaged` in `tests/engine/test_backup_repairs.py`, which failed with two seeds of five.
