# The promise check declared a budget during a restore

**Found by** the promise check with `--seed 9105 --sites 7 --episodes 3 --private --lookahead-depth 2 --faults restore_all_sites`,
at commit `40a6096`. The run ended with an error from `parallax site declare-budget`.

**Cause.** The check's operator ran the command while the next fault replaced that site's state directory. The command rightly
failed, and named the missing file.

**Fix.** The operator holds the site's lock, and declares only at a running site.

**Cost.** The kill of a site waits for a declaration that is running there.

**Test.** `test_declaration_does_not_overlap_a_restore` in `tests/testbed/test_promise_checks.py`.
