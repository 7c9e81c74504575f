# A list of deletions beside an empty list of notes was ignored

**Found.** An independent reading of the import, confirmed by a run. `{"data": [], "deleted": [4]}` exited 0 without
a question.

**Cause.** A further list was asked about as a column of the wrapped notes, and there were none.

**Fix.** The run asks about such a list unless a remembered table has it.

**Cost.** `--ignore-other-columns` once for a list that only empty exports have.

**Test.** `test_unknown_list_beside_an_empty_wrapper_is_asked_about_once` in `tests/notes/test_unusable_inputs.py`.
