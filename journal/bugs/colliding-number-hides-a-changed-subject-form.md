# One colliding record number hid a changed form of FHIR subjects

**Found.** An independent reading of the import, confirmed by a run on a store of release 0.4.0. Every returning
patient became a second unit.

**Cause.** The first subject that equalled a stored patient counted as proof that the source had kept its form.

**Fix.** The run decides after its last row. It asks unless more subjects are stored under their present value
than under another of their identifiers.

**Cost.** At most one question for a source whose ids and record numbers overlap. The colliding number itself
still counts as the stored patient, because release 0.4.0 did not store the form.

**Test.** `test_one_colliding_record_number_hides_no_changed_subject_form` in `tests/releases/test_notes_0_4_0.py`.
