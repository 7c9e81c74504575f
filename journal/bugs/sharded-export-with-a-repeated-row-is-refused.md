# One sharded export with a repeated row could not be imported

**Found.** An independent test of the import fixes. The run asked for a directory for each export, although it had
only one.

**Cause.** Its files equal those of two exports of which the second deletes a line, and no answer said that they are
one.

**Fix.** The remembered `--complete-notes` says so, and the message names it.

**Cost.** One question. A source with that answer must give each export its own directory or run, or a deleted last
line stays.

**Test.** `test_sharded_export_with_a_repeated_row_is_asked_about_once` in `tests/notes/test_nightly_exports.py`.
