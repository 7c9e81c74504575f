# Notes restored beside an interrupted command's log were corrupted

**Found.** The developer of the first notes fixes, who left it open. A test restored a backup beside
such a log.

**Cause.** SQLite does not check that a write-ahead log belongs to its database file.

**Fix.** Each transaction writes a random revision to the header, and first to
`notes.sqlite-revisions`. Before a process opens a database with a log, it refuses one whose
revision is not listed. Deleting the log instead would be unsafe beside a running node.

**Cost.** One more synced file for each transaction. A log left by 0.4.0 is not checked.

**Test.** `tests/notes/test_backups.py`.
