# A backup of the notes lacked confirmed imports

**Found.** An independent test of note imports. The documented backup of a stopped node had 400 of
5,400 notes, and restoring it beside the remaining write-ahead log corrupted the store.

**Cause.** Only an erasure emptied the log, and it then wrote to the log again. SQLite's checkpoint
at the last close never ran, because the workers keep their connection until they are ended.

**Fix.** Every command ends by truncating the log. The node truncates a log that it wrote itself, or
that an interrupted command left, before each visit. An import that is committed but cannot finish
exits 3, so that 1 still means that nothing was stored.

**Cost.** An import that only adds notes now also waits for a running visit.

**Test.** `tests/notes/test_backups.py`, the first three tests.

A command that is killed can still leave a log. A backup that is restored beside it
[is refused](notes-restored-beside-a-later-log.md).
