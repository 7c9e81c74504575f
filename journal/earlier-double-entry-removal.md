# A double entry removed by 0.4.0 kept the original out of a new directory

**Found.** An independent test of the notes fixes. The new directory lacked the original.

**Cause.** Release 0.4.0 withdrew the patient's text with either copy.

**Fix.** Converting or replacing the old directory clears that entry if a copy with an identifier
survived there.

**Cost.** None. Without the old directory the list alone cannot tell, and the note needs
`--restore-withdrawn`.

**Test.** `tests/releases/test_notes_0_4_0.py`.
