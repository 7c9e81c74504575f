# A backup that took long to store was deleted after its receipt

**Found by** reading the code behind the new [rule for backups](../backup-evidence.md), and shown in the simulator.

**Symptom.** A site reported a diff as stored, and deleted it within 2 s. The coordinator went on counting it.

**Cause.** A diff is kept because of its label, and the catalog keeps only 32 labels without a file. In a fast walk, that many records pass while a diff is fetched or waits for a slow disk.

**Fix.** The label of a requested diff is renewed until it is stored, and that of a diff in the write queue is not dropped. A diff that has become unreadable no longer earns a receipt either.

**Cost.** None.

**Tests.** `test_backup_that_took_long_to_store_is_kept` in `tests/engine/test_backup_repairs.py`.
