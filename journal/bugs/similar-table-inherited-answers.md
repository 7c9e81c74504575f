# A similar table inherited another system's status codes

**Found.** An independent test of the notes fixes. Radiology's drafts were stored and its final
reports retracted.

**Cause.** A new source copied the answers of any table with most of its columns, and answers of
0.4.0 matched every prefix.

**Fix.** Those questions are asked again. Only a JSON object that omits known fields inherits, and
answers of 0.4.0 go only to a source without a prefix.

**Cost.** A table whose columns change is asked once more, and so is a prefixed source after the
upgrade.

**Test.** `tests/notes/test_source_answers.py`.
