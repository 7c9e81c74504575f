# The remedy for a wrong hour format kept the misread times

**Found.** An independent test of the import fixes. 12:30 AM was stored as 12:30. After the operator had followed the error
message, a retraction at 9 AM was still skipped as outdated.

**Cause.** Only the changelog said that the stored times must be replaced.

**Fix.** The message also says to import each note's latest row once with `--ignore-versions`. The store lacks the marker that
was ignored, so it cannot correct them itself.

**Cost.** One full import.

**Test.** `test_remedy_for_a_wrong_hour_format_corrects_stored_times` in `tests/notes/test_version_precision.py`.
