# A removed template put all later patients into one split

**Found.** An independent test of the import fixes. After the removal of a merged patient, 100 new patients
who shared one of that patient's texts were all held out.

**Cause.** The split of an erased note without an identifier was kept under its text alone, and a new patient
takes the split of their notes.

**Fix.** It is kept under the text and the patient, and applies only to that patient, under any merged number.

**Cost.** One more lookup for each new note of a patient.

**Test.** `test_removed_template_sets_no_split_of_other_patients` in `tests/notes/test_restorations.py`.
