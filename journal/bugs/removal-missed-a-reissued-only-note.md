# A removal missed a patient's only note under a new number

**Found by** an independent test of the importer. A patient's only note was imported again under a new number and identifier. `data remove` for the first number exited 0, and the copy stayed in training.

**Cause.** A removal needed two shared texts before it asked, although an import asks for one such text if the removal came first.

**Fix.** If the removed number has one text, and exactly one other number has it too, that number is withheld, and the command asks for `--moved-notes`.

**Cost.** The same question for a patient whose only note is a template that exactly one other patient has.

**A wrong guess.** The first fix asked only if the other number had nothing else, because the store otherwise equals one with a template, and
`test_identical_text_of_two_patients_is_independent` expected no question there. But equal stores are a reason to ask, and an import asks about the same store
if the removal came first. That test now gives the answer, and expects the same notes.

**Tests.** `test_removal_finds_an_only_note_that_was_reissued_before_it` and the next one.
