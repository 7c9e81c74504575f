# A small export whose header was sorted last lost its rows

**Found.** An independent test of note imports. The run exited 0.

**Cause.** The rows counted as title lines of an empty export.

**Fix.** A header on the last line fails the run if an earlier line has as many cells.

**Cost.** An empty export with such a title needs `--header-line`.

**Test.** `tests/notes/test_prepare.py`.
