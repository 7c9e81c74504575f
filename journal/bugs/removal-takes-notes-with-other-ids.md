# Removing a note before its import erased others with its text

**Found.** An independent test of note imports. A row with a new identifier erased ten notes with a
recurring text.

**Cause.** A row whose identifier was not stored matched by text alone.

**Fix.** It leaves notes with other identifiers, and applies to later imports. By design, removing a
patient's last copy of a text still keeps it out under new identifiers: systems reissue documents,
and the removed text would return.
If that would erase a stored note, after an amendment or a merge, the run asks for `--double-entries`.
The property test of irregular exports found the merge.

**Cost.** A file with wrong identifiers now exits 1. `--note-id-column ''` matches it by text.

**Test.** `tests/notes/test_removal_scope.py`.
