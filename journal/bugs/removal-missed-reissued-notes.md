# A removal missed reissued notes whose old copies were deleted

**Found by** an independent test of the importer. A merge gave three notes a new number and new identifiers, and the source retracted the old copies, or a snapshot lacked them.
`data remove` for the old number left all three in training, with exit status 0 if that number had another note.

**Cause.** A removal compared only the texts that the patient had at that time. An import after a removal compares every text that the patient has ever had.

**Fix.** Both use `WithdrawnTexts`, so they see the same texts.

An independent test then found a regression: a second removed number that once had the texts made them look like templates, so a third number was not asked about.
Removed numbers now do not count while a text has at most four holders. The import had the same gap, and now asks too if two such texts return.

**Cost.** A removal of a patient reads the digests of all notes once: with 500,000 notes, 2.7, 2.1 and 2.3 s against 2.1, 1.8 and 1.7 s in 0.6.0, alternately on a busy machine. It also asks about a patient of whom two notes were retracted and entered again for one other patient.

**Test.** `test_removal_finds_reissued_notes_whose_old_copies_are_deleted` and `test_texts_of_two_removed_numbers_are_no_template` in `tests/notes/test_returning_patients.py`.
