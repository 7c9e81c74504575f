# A corrected answer stayed wrong for other JSON fields

**Found.** A second independent test of note imports. Objects with an optional field ignored a
status column that had been named later.

**Cause.** Each set of fields is a table with its own answers.

**Fix.** A changed answer makes similar tables ask once. Copying it was rejected, because they may
be from another system.

**Cost.** One more question.

**Test.** `test_corrected_answer_leaves_no_stale_one_for_other_json_fields`.
