# Template texts merged or withdrew unrelated patients

**Found.** A second independent test of note imports. Two boilerplate notes merged two patients
although all identifiers differed. The texts of two removed notes withdrew a third patient.

**Cause.** A complete match of texts was never asked about, and all removed texts counted as one
patient's.

**Fix.** A match asks if the notes have their own identifiers, or if the texts are not all of one
withdrawn patient. A text whose patient remains is no evidence.

**Cost.** More questions.

**Test.** `test_templates_under_other_identifiers_merge_no_patients_unasked` and
`test_texts_of_removed_notes_withdraw_no_other_patient` in `tests/notes/test_misfiled_notes.py`.
