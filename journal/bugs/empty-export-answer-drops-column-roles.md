# The answer for an empty export made later JSON objects lose their column roles

**Found.** An independent test of the import fixes. Retractions without a version field were ignored or stored as
notes, with exit status 0.

**Cause.** Two [lists beside an empty one](list-beside-an-empty-wrapper-is-ignored.md) were remembered as a table
without roles, which later objects resembled.

**Fix.** Each list is remembered separately. One shared name makes no table similar.

**Cost.** None.

**Test.** `test_lists_of_an_empty_export_replace_no_column_roles` in `tests/notes/test_unusable_inputs.py`.
