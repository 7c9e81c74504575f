# Repeating an unmatched `--note-id` request of 0.4.0 exited 0

**Found.** A reading of the code during the first fixes to note imports.

**Cause.** Release 0.4.0 wrote the same entry whether or not the request matched.

**Fix.** Each match also listed a text at the same time. A request without a text entry within 100 ms
is reported again, until it keeps out a note.

**Not fixable.** One command with a right and a wrong identifier leaves two entries of one kind and one
text, which can all have the same millisecond. The erased note's row is gone, so swapping the two
identifiers leaves the same entries. Reporting both would fail the repeat of a successful removal.

**Cost.** A request whose text an earlier command had listed, as for the second copy of a double entry,
is reported as unmatched until an export repeats that note.

**Test.** `tests/releases/test_notes_0_4_0.py`.
