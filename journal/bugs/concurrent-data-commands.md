# Concurrent data commands failed after their commit

**Found.** An independent test of note imports. One of four simultaneous removals exited 1 and
blamed a visit. A review added that a long import could block a worker for 60 s.

**Cause.** SQLite refuses a checkpoint at once while another runs, so ten attempts took no time. The
node took the write lock even when only the list was behind.

**Fix.** Writers take a lock on the directory for each transaction and checkpoint attempt. The node
updates the list without it, and gives up a visit after 5 s if it must change the store during an
import.

**Cost.** Commands queue for up to an hour instead of failing after 60 s.

**Test.** The tests of concurrent removals and of a long import in `tests/notes/test_backups.py`.
