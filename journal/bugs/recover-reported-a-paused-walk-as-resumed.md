# `recover` reported a paused walk as resumed

**Found by** a review of the command.

**Cause.** Any commit of the new generation counted as resumption, also while the walk awaited an import or an operator.

**Fix.** The command names such a pause.

**Cost.** None.

**Test.** `test_walk_that_awaits_an_import_is_not_reported_as_resumed` in `tests/admin/test_recover_command.py`.
