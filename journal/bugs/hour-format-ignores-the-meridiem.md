# A version format with `%H` and `%p` put 1 PM before 11 AM

**Found.** An independent test of note imports. The later text was skipped as outdated, with exit status 0.

**Cause.** `strptime` ignores `%p` unless the hour is `%I`. With `%I` alone, it reads 12:30 as 00:30.

**Fix.** The run fails, also with `--skip-bad-rows`, and names the directive to use. A 24-hour time with a redundant
marker, such as 13:00 PM, is read as before.

**Cost.** Such a format must be corrected once. Times that were stored with it stay wrong until their rows are imported
again, so the format is not corrected silently, and the changelog has the upgrade step.

**Test.** The tests with `meridiem` in their names in `tests/notes/test_note_versions.py`.
