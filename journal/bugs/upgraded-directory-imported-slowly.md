# Imports into an upgraded directory took nine times as long

**Found.** An independent test of the notes fixes. 20,000 new notes took 15.8 CPU seconds instead of
1.7.

**Cause.** Each guessed earlier form of each identifier cost several SQL statements.

**Fix.** The forms are digested together, and one statement selects those that the store has.

**Cost.** One run took 3.0 CPU seconds against 1.2 in a new directory. No test asserts the time;
these cover the conversion.

**Test.** `tests/releases/test_notes_0_4_0.py`.
