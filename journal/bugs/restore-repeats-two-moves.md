# Repeating a changed number after a restore erased its patient

**Found.** The property test of irregular exports. The same export moved one note to a patient who
was removed later.

**Cause.** That move raised a second question, which the true answer about the number also decided.
The merge also discarded the list's record that the note was misfiled.

**Fix.** A move that the list records as a correction raises no question, and a merge keeps that
record.

**Cost.** None.

**Test.** `tests/notes/test_random_histories.py`.
