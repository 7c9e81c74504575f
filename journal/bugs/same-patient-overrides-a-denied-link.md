# `--moved-notes same-patient` for another merge applied a denied link

**Found.** An independent test of the import fixes. A removal then erased the notes of an unrelated patient.

**Cause.** The answer of the run prevailed over the stored denial of the identifier system.

**Fix.** The denial prevails, unless the run also passes `--replace-answers`.

**Cost.** Correcting a denial needs that option.

**Test.** `test_denied_link_prevails_unless_answers_are_replaced` in `tests/notes/test_fhir_references.py`.
