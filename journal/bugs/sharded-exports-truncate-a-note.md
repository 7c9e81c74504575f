# Two sharded exports in one run cut a note to its first line

**Found.** An independent test of note imports. The run exited 0.

**Cause.** Only a file with the first line started the next export, so earlier shards of that export
counted for the previous one.

**Fix.** A file that repeats any line starts the next export. If a shard can belong to either, their
directories decide. Failing that, all rows are one note, and different texts fail the run.

**Cost.** In that last case, the run [asks if the last line may be deleted](sharded-exports-ignore-a-deleted-line.md).

**Test.** `tests/notes/test_note_versions.py`.
