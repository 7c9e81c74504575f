# A save depended on a chain of single diffs, and gained no disk with age

**Found by** a measurement of the disks that hold a save, and listed as a known issue of 0.6.0.

**Symptom.** Above 16 members, the loss of the log and of the one or two backups of any earlier update lost all later saves, up to 128. In 0.5.0 each later receiver added a disk.

**Cause.** Outside the log, only every 128th receiver stored complete weights. If that receiver kept the log itself, nobody did.

**Fix.** [Each round stores its exact weights](../round-snapshots.md) at another site. Where the coordinator requests no snapshots, a receiver that keeps the log asks another site.

**Cost.** One snapshot of traffic a round, and its time in the delay of a save. The design entry has the figures.

**Still open.** Only one receiver of a round gets the weights, so the disk of another one does not keep its save alone. That is an expected failure in `tests/simulator/test_copy_checker.py`.

**Tests.** `tests/engine/test_round_snapshots.py`, the former expected failure `test_save_gains_disks_with_the_later_saves`, `test_recovery_keeps_the_saves_of_the_only_site_with_a_disk`,
`test_receiver_that_keeps_the_log_has_another_site_store_its_snapshot`, and the trace `round_needs_a_snapshot`.

**A review of the only-disk test,** by someone who had not changed it, found it weaker than its original. That kept the disk of the newest receiver outside the log. Since `866cb13f` it keeps whichever outside disk has the round's snapshot.
The new form passes with 12 of 12 seeds, and the original with 4, so the original had passed by its seed and was never fixed. It is back as the expected failure
`test_recovery_keeps_the_newest_save_outside_the_log_on_its_receivers_disk`. Another choice of the one recipient would move the gap to the round's other receivers, and closing it takes [a snapshot for each](../round-snapshots.md#options). The cases with up to 16 members are unchanged since 0.6.0.
