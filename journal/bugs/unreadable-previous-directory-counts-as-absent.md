# An unreadable previous directory counted as absent

**Found.** An independent reading of the import, confirmed by a run. The new directory lacked its merges and
retractions, with exit status 0 and no notice.

**Cause.** The search for it ignored every error, such as a damaged file, a missing permission or a newer format.

**Fix.** Such a directory counts, and the run fails with the cause.

**Cost.** `--no-previous` if it is lost. Without a `node.toml` that names it, a directory that the user cannot enter
still counts as another user's.

**Test.** `test_unreadable_previous_directory_is_not_taken_as_absent` in `tests/notes/test_unusable_inputs.py`.
