# The simulator misordered a restore and a start

**Found by** a sweep of the simulator, at seed 46241165: "P4: two records were chosen in slot 5".

**How it showed.** All seven sites were restored from files, and started at the same simulated time. A recovery named the
new processes as acceptors, and they chose slot 5. After a power loss, six sites were restored from disk images that
predate it, and the seventh had not yet stored it. The walk resumed as after a blackout, and chose another slot 5.

**Cause.** No disk had the record, or any sign of the second restore, so this is the
[case that cannot be recognized](../../docs/protocol.md#what-cannot-be-recognized). The exemption compared the times of a
site's last restore and of its voter's start, and took equal times to mean that the restore came later. It therefore counted the
seventh site's first restore as evidence of a lost vote, although its voter id did not exist then.

**Fix.** Each machine numbers its starts and restores, which orders those with equal times. The exemption's conditions are
unchanged. Three checks become stricter: a restore before a voter's start no longer counts toward the quorum of restored
acceptors, or justifies a pause for `recover`, and a restore just after a receiver's start counts as evidence.

**Cost.** None. The engine is unchanged.

**Test.** `tests/simulator/test_restore_order.py`. With a second, detectable restore of the seventh site, the walk must
pause, and a planted bug that resumes is a violation.
