# An import erased notes that no removal had named

**Found.** An independent test of note imports. The next export erased the original of a removed
double entry, and undid a partial `--restore-withdrawn`.

**Cause.** Removing a note withdrew its text for the patient. The notes that were not restored still
marked their owner as a withdrawn patient.

**Fix.** A text is withdrawn with its last copy, and a stored note that has survived such an entry
is kept. A note whose patient was restored is no evidence of a withdrawal.

**Cost.** None.

**Test.** The first two tests of `tests/notes/test_removal_scope.py`.
