# A move or a correction with a less precise time was skipped

**Found.** An independent test of the import fixes. A note of 10:00 arrived under its correct patient with only that date, and
survived that patient's removal. A corrected text with only the date of its retraction was skipped too.

**Cause.** The [check of precision](coarse-time-skips-a-retraction.md) compared only texts, and only a retraction's interval.

**Fix.** Another patient counts as a difference. A row whose interval contains its note's retraction asks for `--deleted-notes`,
unless a retraction has erased that text. Both answers are stored.

**Cost.** One question and one stored row for each such correction.

**Test.** `test_move_with_a_coarser_time_asks` and the next test in `tests/notes/test_version_precision.py`.
