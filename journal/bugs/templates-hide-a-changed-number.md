# Template texts hid a changed record number in a table without note identifiers

**Found.** An independent model-based test of imports. The patient became a second unit.

**Cause.** Only texts that no third patient has count as evidence, and two were required.

**Fix.** If a new number has all texts of an absent patient, one exclusive text suffices for the question. The
remembered `--same-text other-patient` answers it.

**Cost.** At most one question for a source without changed numbers. Still open: a patient whose texts are all
templates, whom nothing tells from a new patient.

**Test.** `test_changed_number_with_template_texts_asks` in `tests/notes/test_template_texts.py`, of which one case
is an expected failure.
