# Three faults in the fixes for moved notes and binary columns

**Found.** An independent test of those fixes. The worst erased a known patient in a replaced
directory.

**Cause.** A removed patient's former note counted as a merge. Any later row cancelled a move to a
withdrawn number. A remembered column type outranked the option.

**Fix.** The former note asks, only a move back cancels, and the option prevails.

**Cost.** None.

**Test.** `tests/notes/test_misfiled_notes.py` and `tests/notes/test_parquet_exports.py`.
