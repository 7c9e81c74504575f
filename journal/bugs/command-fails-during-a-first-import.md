# A command failed after a minute during a long first import

**Found.** An independent reading of the import, confirmed by a run. The manual promises a wait of an hour.

**Cause.** A first import has no write-ahead log and locks the whole database, which other commands opened before
they waited for the directory's lock.

**Fix.** They first wait for that lock if the database has a rollback journal.

**Cost.** None.

**Test.** `test_command_waits_for_a_first_import` in `tests/notes/test_unusable_inputs.py`.
