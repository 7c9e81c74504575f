# Notes restored beside an interrupted command's log were corrupted

**Found.** A reading of the code during the first fixes to note imports. A test restored a backup beside
such a log.

**Cause.** SQLite does not check that a write-ahead log belongs to its database file.

**Fix.** Each transaction writes a random revision to the header, and first to
`notes.sqlite-revisions`. Before a process opens a database with a log, it refuses one whose
revision is not listed. Deleting the log instead would be unsafe beside a running node.

Release 0.4.0 wrote no revisions, and its stopped node normally leaves a log, so refusing every such
log would stop ordinary upgrades. A read-only connection shows the result without applying the log.
It is refused if a page is missing, SQLite's integrity check fails, or notes, texts and units disagree.

**Cost.** One more synced file for each transaction. A store with a log of 0.4.0 is read completely
when it is opened, until a command or the node has applied that log.

**Test.** `tests/notes/test_backups.py` and `tests/releases/test_notes_0_4_0.py`.
