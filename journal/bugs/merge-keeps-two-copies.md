# A merge kept two copies of a text, and a retraction erased only one

**Found.** An independent test of note imports. In a replaced directory, a changed record number stored each
note without an identifier twice. A retracted text then stayed in training, with exit status 0.

**Cause.** A merge recognized the new copy of a note by its lack of a split, but a replaced directory gives
each inherited text its split. A retraction by text erased only the first match.

**Fix.** A copy may have the split of its text. A retraction without an identifier also erases the patient's
other copies without one, which any merge of two known patients can leave.

**Cost.** None.

**Test.** `test_changed_number_in_a_replaced_directory_stores_each_text_once` and
`test_retraction_of_a_text_erases_its_copy_from_each_merged_number` in `tests/notes/test_retractions.py`.
