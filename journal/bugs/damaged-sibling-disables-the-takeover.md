# A damaged directory beside the old one made a replacement forget retractions

**Found.** An independent test of the import fixes. The new directory took over nothing, with exit status 0 and a
notice.

**Cause.** An [unreadable directory](unreadable-previous-directory-counts-as-absent.md) counted as a second candidate,
and only a single candidate was checked.

**Fix.** The run fails if any candidate is unreadable.

**Cost.** `--previous` once, where 0.4.0 chose the readable directory.

**Test.** `test_unreadable_directory_beside_the_previous_one_is_refused` in `tests/notes/test_unusable_inputs.py`.
