# A state backup opened with the write-ahead log of the directory that it replaced

**Found by** a test of restores, which once saw a backup open at an older step. A storage test then showed it in both directions.

**Symptom.** The backup of a stopped node was copied over the directory of a killed one. The node opened that directory's older
state, or a mixture of both, and its first checkpoint overwrote the backup's pages.

**Cause.** Such a backup has no `state.db-wal`, and SQLite applies any log that it finds.

**Fix.** Every transaction raises a count in the database. A log continues the file only if both have one store id, and the file's
count is among those that the log spans. Otherwise the node moves both to `corrupt-*`, and starts from the file or from `values-copy`.
A log that does continue the backup is still applied, which gives an intact later state.

**Cost.** One more read of the log at a start after a crash.

**Test.** `tests/storage/test_database_damage.py::test_backup_that_is_copied_beside_another_log_opens_whole`.
