# A restored backup withdrew a note that nobody had removed

**Found.** An independent test of note imports. Note 2 was a copy of note 1 in the backup, and was amended
before note 1 was removed. After the restore, no directory of the site accepted the amended note.

**Cause.** The site's list erased note 2 by its old text, and then listed its identifier as removed.

**Fix.** The text is still erased, but the identifier is only marked. If it arrives with another text, the run
asks for `--double-entries`, because a removal in a directory without identifiers leaves the same entries.

**Cost.** That one question.

**Test.** `test_amended_copy_of_a_removed_text_asks_after_a_restore` in `tests/notes/test_removal_scope.py`.
