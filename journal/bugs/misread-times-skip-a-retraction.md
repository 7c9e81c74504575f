# Two forms of time were misread

**Found.** An independent test of note imports. A later retraction was skipped as outdated.

**Cause.** `strptime` discards the zone name of `%Z`, and `fromisoformat` took a digit of HL7's
20270105201000-0500 for the separator.

**Fix.** A version [keeps its zone's offset](zone-name-shifts-a-version.md). The HL7 form needs
`--version-format`.

**Cost.** Such an export fails until it has that option.

**Test.** `tests/notes/test_note_versions.py`.
