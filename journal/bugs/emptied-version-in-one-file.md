# A note was stored although its later version had no text

**Found.** An independent test of note imports. The first run exited 0, and its repeat failed.

**Cause.** A note that the same file had added counted as up to date, and an unusable row before it was
forgotten.

**Fix.** The versions of unusable rows are compared with the stored notes at the end of the run.

**Cost.** The first run now fails, as it did for two files.

**Test.** `tests/notes/test_note_versions.py`.
