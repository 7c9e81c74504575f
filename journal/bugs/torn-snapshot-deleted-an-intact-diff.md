# A torn snapshot made a site delete the intact diff of the same weights

**Found by** the simulator, once its check of `recover` had no exemption (seed 46213303 at 00e8df2). A crash tore the snapshot of
step 6. The site deleted both files, so its diffs of steps 7 to 9 had no base, and `recover` resumed from step 5.

**Cause.** At a start, the second file of one hash was discarded before the first had been read.

**Fix.** It stays, with its bases, until the first is verified, and replaces that if it is corrupt.

**Cost.** Such files stay a little longer.

**Test.** `test_torn_snapshot_does_not_delete_the_diff_of_the_same_weights` in `tests/engine/test_disk_faults.py`.
