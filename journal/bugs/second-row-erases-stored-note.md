# A second row with a stored identifier was not asked about

**Found.** A second independent test of note imports. An addendum under its note's identifier erased
the note, and a note that a later file of the run had without text stayed.

**Cause.** Both checks went by row numbers, which a repeated note keeps and an amended note changes.

**Fix.** The import records repeated notes, and exempts from the second check only a note that the
same file added.

**Cost.** One more statement for each repeated note.

**Test.** `test_second_text_of_a_repeated_note_asks` and the test after it.
