# An update that changed nothing crashed nodes

**Found by** an independent test of the saves. With lookahead, no privacy and `training.grid_ratio = 100`, at which some visits round to zero, 9 of 18 real nodes exited within a minute. Release 0.6.0 has the bug too.

**Cause.** Such a record has its parent's weights, so its diff was stored as a file that is its own base. After the write, the index found that base, and counted the weights as stored. The next load had no file to read.
A site that had the real diff of those weights also sent its receipt with that diff's base and the zero diff's hash. The check of backups then deleted the intact file.

**Fix.** The index looks for each base before it adds the diff, which also covers an update that undoes an earlier one. A log writes no file for a zero diff. Its receipt names the same weights as their base and needs no file.
A check compares a file with the diff that was written to it.

**Tests.** `tests/engine/test_zero_diffs.py`.

**Cost.** None. No format or message changes.
