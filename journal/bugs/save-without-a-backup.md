# Updates were witnessed and saved without a backup

**Found by** an independent test of durability, on 22 real nodes with slow uplinks.

**Symptom.** Above 16 members, the loss of the seven or eight log disks lost a saved update, or paused the walk until an operator ran `recover`.
Up to 16 members, a site that got no diffs logged `saved` for updates that its own disk could not rebuild.

**Cause.** The backup was a condition of one kind of save, not of the record. A round started at its deadline without one and then reported no keepers.
That held back only receivers without the weights, so an acceptor or the learner saved at once, and the record was final in any case.
A snapshot also counted for earlier records, although a replacement can continue only from the exact weights of a record that it knows.

**Fix.** `protocol/backups.py` decides whether a record may be witnessed, at the start and at the end of its round. Saves and publications follow from that.
Up to 16 members no other disk stands in for the receiver's. [The design](../backup-evidence.md) has the alternatives.

**Cost.** Saves wait for the slowest backup; the design has the figures. A slow member of a small consortium downloads weights for its saves.

**Tests.** `test_every_save_has_backups_although_these_are_slow` in `tests/engine/test_backup_repairs.py`, the traces `round_needs_backups` and
`small_consortium_saves_on_the_receivers_disk`, and the simulator's checker of copies.
