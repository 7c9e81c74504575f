# A misfiled note hid a changed record number

**Found.** An independent test of note imports. Five notes moved to a new number and a sixth to
another patient. Nothing was merged or asked, and a later removal left notes.

**Cause.** Moves to several patients all counted as misfiled notes.

**Fix.** The run asks about the number that received the most notes, or the new number if the old
one still has notes.

**Cost.** Such a run needs `--moved-notes`.

**Test.** `tests/notes/test_misfiled_notes.py`.
