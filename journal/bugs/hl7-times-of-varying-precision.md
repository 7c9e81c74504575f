# An HL7 time without seconds counted as older than an earlier one with seconds

**Found.** An independent reading of the import, confirmed by a run. An amendment was skipped as outdated.

**Cause.** Without a format, 202701052010 is a smaller number than 20270105200500. With `%Y%m%d%H%M%S%z`,
`strptime` accepted fields of one digit, and read 2010 as 20:01:00.

**Fix.** The run asks if two such numbers have the opposite order as times. A format that starts with
`%Y%m%d%H` needs every digit.

**Cost.** Such an export must be padded to one precision.

**Test.** `test_hl7_time_without_seconds_is_not_read_with_them` and
`test_hl7_times_of_different_precision_ask_if_their_order_is_in_doubt` in `tests/notes/test_note_versions.py`.
