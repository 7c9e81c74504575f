# An old row of an amended template blocked a whole removal

**Found.** An independent test of the import fixes. The file requested both notes that the row could mean, and
nothing was removed.

**Cause.** Each row was judged before the later ones, so their order decided.

**Fix.** Such a row is judged after all others.

**Cost.** None.

**Test.** `test_old_row_of_an_amended_template_is_removed_with_its_copy` in `tests/notes/test_removal_scope.py`.
