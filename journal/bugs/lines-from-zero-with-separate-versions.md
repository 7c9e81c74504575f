# Lines from 0 with separate versions lost their first line

**Found.** An independent test of the notes fixes. Line 1 replaced line 0, with exit status 0.

**Cause.** Lines are grouped by version, and a group may start at 0 or 1, so each was a whole note.

**Fix.** If a file has line 0 of a note, each version in that file must start there. The run fails
and names `--version-column`, as it does for lines from 1.

**Cost.** Such an export needs one version for each note.

**Test.** `tests/notes/test_note_versions.py`.
