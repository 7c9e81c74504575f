# Changes during a removal went wrong after the patient consented again

**Found.** An independent test of note imports. An old export erased restored notes, and a second
removal by the former record number removed nothing.

**Cause.** An earlier text that was skipped during the removal stayed withdrawn, and took its note
with it. A new number was withdrawn without a merge.

**Fix.** Such a text is skipped, and the restored note stays. Restoring the notes merges the
numbers, or asks. Merging them during the removal would let one misfiled note readmit a patient.
A retracted row of the restoring export also ends its note's withdrawal, so a later version is stored.

**Cost.** A restoration can ask for `--moved-notes`.

**Test.** `tests/notes/test_removal_scope.py`.
