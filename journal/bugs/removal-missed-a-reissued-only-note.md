# A removal missed a patient's only note under a new number

**Found by** an independent test of the importer. A patient's only note was imported again under a new number and identifier. `data remove` for the first number exited 0, and the copy stayed in training.

**Cause.** A removal needed two shared texts before it asked, although an import asks for one such text if the removal came first.

**Fix.** If the removed number and exactly one other have one text and nothing else, the other number is withheld, and the command asks for `--moved-notes`.

**Cost.** The same question for two patients whose only notes are one template that nobody else has.

**What stays.** The first attempt also asked if the other number has further notes. That withheld a patient with "No show" and "Cough" when one with only "No show" was removed,
which `test_identical_text_of_two_patients_is_independent` forbids. The two stores are equal, so that case is an expected failure.
A second attempt asked anyway, since an import asks about that store if the removal came first. An independent test showed that every nightly full export is then refused until
the removal is answered, for a mere template, so it was reverted too.

**Test.** `test_removal_finds_an_only_note_that_was_reissued_before_it`.
