# The backups of a lost disk were never made again

**Found by** a review of the design, and then shown on 24 real nodes by an independent test of durability.

**Symptom.** A site with the only backup of one update was removed or wiped. Later updates were still saved, and the loss of the log then cost up to 45 of them.

**Cause.** The coordinator folded the receipts into one number, the step up to which backups exist, and each round passed that number on.
Nothing remembered on which disks it rested. Neither the model nor the simulator's checker ever lost a disk outside the log.

**Fix.** A receipt names its process, and counts only while that process is a running member outside the log. The evidence is evaluated anew for each round,
and the coordinator has every gap closed, also while the walk is paused. A site that fails to read a file revokes its receipts. See [the design](../backup-evidence.md).

**Cost.** If a site with an only backup stops, saves wait for one diff or one download. Each round sends the log's sites one more small message, and each stored version one to the coordinator.

**Tests.** `tests/engine/test_backup_repairs.py`, `tests/simulator/test_copy_checker.py`, the traces `backup_ends_with_its_disk` and `next_coordinator_inherits_backups`, and `models/diff_backups.pml`.
