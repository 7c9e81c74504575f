# An old export under an unknown former number added a unit

**Found.** An independent random test of exports without note identifiers.

**Cause.** If any file of the run named the current number, only a copy of all its texts counted as
evidence. An old export has only some of them.

**Fix.** The run asks for `--same-text` if most texts of a new number, at least two, have one other
holder, and no file names both. A separate run for each file already asked. Two numbers in one file
are in use together, so their equal texts remain templates.

**Cost.** That question, also for two patients in separate files who alone share such templates.

**Test.** `tests/notes/test_misfiled_notes.py`.
