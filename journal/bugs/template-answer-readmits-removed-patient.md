# A remembered answer about a template readmitted a removed patient

**Found.** An independent test of note imports. All 21 texts returned under a new number.

**Cause.** One template made the copy incomplete, and the remembered `other-patient` then decided.

**Fix.** Without note identifiers, that answer decides only a single equal text. If a job passes it
in every run, a copy of most texts asks for `--moved-notes`.
Beside such a copy, one text of a third patient is a template, so `same-patient` does not include them.

**Cost.** Two templates that only one absent patient had raise a question once.

**Test.** `tests/notes/test_misfiled_notes.py`.
