# A retraction hid its note's move to a removed patient

**Found.** An independent test of note imports. The run reported conflicting identifiers, instead of
asking whether the two numbers were one patient.

**Cause.** Such a move waits for the end of the run, and the retraction had erased the note by then.

**Fix.** A retraction under the removed number, or under none, first applies the move.

**Cost.** None.

**Test.** `tests/notes/test_removal_scope.py`.
