# `recover` passed over weights that a backup copied after its database

**Found by** the simulator, once its schedules restored all sites from backups that copy a running site file by file.

**How it showed.** `recover` resumed from step 50 although an answering site had the saved step 65. In seed 46042228 it
took a saved update, whose record was lost, for a proposal that a recent election had superseded.

**Cause.** Only the database knew the step of a weight file, and nothing knew its ballot.

**Failed attempts.** Estimating the order from chains of diffs, the database's step, a search of the ledger and the distance to
the last election. Each rule mended some seeds, and two [chose far older weights](earlier-backup-taken-for-newest.md).

**Fix.** The name of each file has a label: step, generation, term, ballot, slot and election. The rename that stores the file
stores it too, and no read can fail. The records of one election form a line, whose rank is the highest term and ballot that any
label shows for it. A line contains every update that was saved on one of lower rank, so an uncommitted label
counts only on the highest available line. The highest step then wins. The epoch cannot replace the rank, because two
failed elections raise it above that of the winner. The estimates and the simulator's exemption are gone.

Two later schedules failed because training is deterministic. In one, a holder repeated a superseded update, and only the first
file survived. A proposal on the line of the chosen weights contains them, so it is now preferred. In the other, a recovery to step 0 repeated a
rollback to step 0, which then outranked backups with 45 updates. A recovery now drops an order whose target it resumes from.

Of two diffs for the same weights, a start now keeps one whose base is present. It used to keep the older file.

**Files of earlier releases** have no label. One that no record names is chosen only if diffs lead to it from the newest
named weights, or if the alternative is step 0. Otherwise the plan names its site.

**Cost.** About 40 more characters in each name, and no further write. After a possible loss, the chosen weights can include an
update that was never saved.

**Tests.** `tests/simulator/test_surviving_weights.py`, and the order of lines in `tests/protocol/test_recovery.py`.
