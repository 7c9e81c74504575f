# A retraction with a less precise time was skipped

**Found.** An independent test of note imports. A note was stored at 01:01:01.5 from Parquet, and its retraction at
01:01:01 from CSV counted as outdated, with exit status 0. So did an amendment, or a date without a time. In the
opposite order, the older export brought the retracted note back.

**Cause.** A time was compared as the first instant of the interval that it denotes.

**Fix.** A table row keeps the precision with which its time is written. The run asks if the stored version is within
that interval. A retraction stores the end of its interval, and the run asks about a version up to that end.

**Cost.** One more stored row for each retraction with a time. An export that repeats the retraction of a kept note
needs `--deleted-notes` in each run. Precision is not guessed: a time that is padded with zeros, a number, and a time
that is stored with a note or by an earlier release count as exact.

**Test.** `tests/notes/test_version_precision.py`.
