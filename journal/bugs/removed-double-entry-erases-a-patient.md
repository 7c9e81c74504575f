# A removed double entry linked its patient to another, removed patient

**Found.** An independent test of note imports. Both patients had one template text. The next export asked
whether notes had moved, and the true answer about a changed number erased the remaining patient.

**Cause.** The owner of a removed note was inferred from the patients for whom its text is listed. The text of
a double entry is not listed for its own patient, so only the unrelated one remained.

**Fix.** Removing a double entry records its patient, and that record decides.

**Cost.** One entry in the site's list for each such removal.

**Test.** `test_removed_double_entry_is_no_note_of_another_removed_patient` in `tests/notes/test_removal_scope.py`.
