# One option answered two questions about patients

**Found.** An independent test of the notes fixes. The true answer about a changed record number
merged patients who shared a template, on later nights too. The answer about templates split changed
numbers.

**Cause.** The new question about moved notes reused `--same-text`, which is remembered.

**Fix.** `--moved-notes` answers it, is never remembered, and the message names each move that it
decides. `--same-text other-patient` no longer cancels the merge of a complete copy unasked.

**Cost.** A job that answered about a withdrawn patient's misfiled notes with `--same-text` now
stops and asks.

**Test.** `tests/notes/test_misfiled_notes.py`.
