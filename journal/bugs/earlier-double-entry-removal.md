# A double entry removed by 0.4.0 kept the original out of a new directory

**Found.** An independent test of the notes fixes. The new directory lacked the original.

**Cause.** Release 0.4.0 withdrew the patient's text with either copy.

**Fix.** Converting or replacing the old directory clears that entry if a copy with an identifier
survived there.

Without the old directory, the list cannot tell an original from a removed note under a new identifier.
The import then asks for `--double-entries`, and the list keeps the answer.

**Cost.** That question, once.

**Test.** `tests/releases/test_notes_0_4_0.py`.
