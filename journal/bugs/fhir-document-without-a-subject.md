# A FHIR document without a subject became a unit unasked

**Found.** An independent test of the notes fixes. Such a note escapes its patient's removal.

**Cause.** Only tables were checked for a lost patient.

**Fix.** If the source has or had subjects, the run asks. `--patient-column ''` is remembered.

**Cost.** One question for a mixed source.

**Test.** `tests/notes/test_source_answers.py`.
