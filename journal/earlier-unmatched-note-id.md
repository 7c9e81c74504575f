# Repeating an unmatched `--note-id` request of 0.4.0 exited 0

**Found.** A reading of the code during the first fixes to note imports.

**Cause.** Release 0.4.0 wrote the same entry whether or not the request matched.

**Fix.** Partial. Each match also listed a text, so without any such entry the request is reported
again. With one, nothing links it to a request: one command with a right and a wrong identifier
leaves two entries of the same kind and one text. Reporting both would fail every job that repeats
its successful removals.

**Cost.** None. The remaining case prints `Removed: 0` and exits 0.

**Test.** `tests/releases/test_notes_0_4_0.py`.
