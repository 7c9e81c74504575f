# The follower kept withdrawn weights that a plain export had returned

**Found by** a comparison of the documented promises with those of 0.6.0.

**Symptom.** After `export --step` into a follower's directory, a withdrawal of that step left its directory in place. Release 0.6.0 removed it.

**Cause.** The [marker of a plain export](follower-deletes-confirmed-export.md) stopped every deletion, and the follower then forgot the directory.

**Fix.** The marker stops only the retention. The follower goes on tracking the directory that it created, and deletes it at a withdrawal.

**Cost.** An export that must outlive its withdrawal needs another output directory. Each poll checks one marker for each such export.

**Test.** `test_withdrawal_removes_a_directory_that_an_export_has_returned` in `tests/serving/test_follower_sites.py`.
