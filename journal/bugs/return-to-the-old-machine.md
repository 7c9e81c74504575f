# A return to a site's old machine is an unnoticed rollback

**Found by** an independent test of the operator's tools, on real nodes. Four of seven sites moved to new machines together, and ran the advised `recover`. They then went back to their old machines,
which had not rebooted, while the other three were unreachable. The ended generation saved again, and a reader's step fell. With the other three connected, nothing was lost.
A single private site that went back kept its spending, and refused notes from which the new machine had removed a patient.

**Cause.** The runbook said that a return to an earlier state directory counts as a restore. That rests on the last-run file, which the new machine cannot write. The runbook also had no steps for a move.

**No fix in the node exists.** The old machine's disk and memory are the same as after a stop and a backup, and the four sites reach nobody who has seen the move. Two ways to treat more starts with suspicion were considered, and not built:

| Option | Why not |
|---|---|
| Any stop, or one of over ten minutes, counts as a reboot | Four stopped acceptors would then need all of up to seven members, after each planned maintenance. It would also only turn the case into a disk image, which four sites can hide too |
| A read of `restore-marker` counts as a move | Every backup reads it |

An old voter id is safe by itself, since its disk has all of its votes. What the site forgets are its promises to replacements and recoveries, as with a disk image. So the limit of unnoticed rollbacks covers the case, and four of seven is beyond it.

**What changed.** The runbook has the steps of a move, of which one deletes the old `restore-marker`. Its table and the list of what cannot be recognized are now true. The case without a guard stays open.

**Test.** `test_return_from_another_machine_is_a_restore`: both guards work, and the case without one is an expected failure.
