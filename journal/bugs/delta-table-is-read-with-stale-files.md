# The deleted and uncommitted files of a Delta table were read as current

**Found.** An independent reading of the import, confirmed by a run. Deleted notes were stored with exit status 0.

**Cause.** Only the table's log says which Parquet files count, and the import read all of them.

**Fix.** A source directory that has `_delta_log` or Hudi's `.hoodie`, or is a partition of one, is refused.

**Cost.** Such a table must be exported first. Files that the command names one by one are still read.

**Test.** `test_table_with_a_transaction_log_is_refused` in `tests/notes/test_unusable_inputs.py`.
