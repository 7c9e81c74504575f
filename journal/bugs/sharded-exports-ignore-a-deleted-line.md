# A deleted last line stayed if one directory had two sharded exports

**Found.** An independent test of the import fixes. Three files had lines 1 and 2, line 3, and lines 1 and 2
again. The run stored all three lines and exited 0.

**Cause.** If a file could belong to either export, all rows counted as one note. The second file may end the
first export or start the second, and the rows do not show which.

**Fix.** If the two readings give different notes, and neither a version nor the directories decide, the run
stores nothing and asks for one directory or run for each export.

**Cost.** Such a run also fails if the note has grown. Two cases of
`test_sharded_exports_of_one_run_keep_every_line` have exactly these files, and now expect the refusal.

**Test.** `test_later_file_shortens_a_sharded_note` in `tests/notes/test_nightly_exports.py`.
