# `recover` took a learned certificate for progress

**Found by** a repeated test of live backups, once. All sites were restored, at steps 52 and 53, and the status asked for
`recover`, which answered "the walk can make progress".

**Cause.** By reading: any change of the slot during `--observe` counted, also when the site learned it from another backup.

**Fix.** A change does not count while the status shows a pause in which nothing can commit.

**Cost.** None.

**Test.** `tests/admin/test_recover_command.py::test_certificate_from_a_later_backup_is_no_progress`.
