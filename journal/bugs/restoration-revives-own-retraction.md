# `--restore-withdrawn` stored a version that its own export retracted

**Found.** An independent test of note imports. It happened if the export listed the newest version
first.

**Cause.** The option lifted every retraction, including those of the same run.

**Fix.** A retraction of the same run holds against an earlier version, and within one file against
any version that is not later.

**Cost.** None.

**Test.** `tests/notes/test_retractions.py`.
