# One `same-patient` answer made later imports erase unrelated patients

**Found.** An independent test of note imports. After one true answer, each known patient who got a
removed patient's template text was withdrawn: 60 of 80 notes in three nights.

**Cause.** The answer was stored for the source, although it is about one pair of record numbers.

**Fix.** Only `other-patient` is remembered, and a stored `same-patient` is ignored. The question
lists every patient that its answer decides.

**Cost.** A source without note identifiers asks at each changed number that repeats only some
texts.

**Test.** `tests/notes/test_misfiled_notes.py`.
