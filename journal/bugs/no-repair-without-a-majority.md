# A lost backup was not made again while half of the members were down

**Found by** an independent test of the new [rule for backups](../backup-evidence.md), on 26 real nodes.

**Symptom.** 14 sites stopped, and one of them was wiped. The whole log and four other sites stayed connected, and nothing was repaired. The later loss of the log cost every save.

**Cause.** The coordinator asked for backups in the part of its poll that runs only while the site takes part in the walk, which needs a majority.

**Fix.** It asks whenever it has caught up and is not fenced. A further copy cannot break any rule.

**Cost.** Each side of a partition that has an acceptor can make one download.

**Tests.** `test_backup_is_made_again_without_a_majority` in `tests/engine/test_backup_repairs.py`.
