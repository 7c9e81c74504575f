# Two template texts withdrew a new patient

**Found.** An independent test of note imports. A new patient whose first two notes equalled two of
a removed patient's 22 was withdrawn without a question.

**Cause.** The copy counted as complete if it covered the new patient's notes.

**Fix.** It must also cover most texts of the removed patient. Otherwise the run asks for
`--same-text`.

**Cost.** That question.

**Test.** `tests/notes/test_misfiled_notes.py`.
