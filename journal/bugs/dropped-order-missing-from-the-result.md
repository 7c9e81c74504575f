# The result of `recover` did not mention a dropped order

**Found by** an independent test of recent fixes. Only the plan on stderr said that a rollback was dropped. The `explanation` of `--json`, and a repeated command, did not.

**Cause.** Both describe the signed recovery record, which did not say so.

**Fix.** The record names the order that it drops.

**Cost.** One integer in a recovery record.

**Tests.** `test_finished_rollback_*` in `tests/simulator/test_surviving_weights.py`.
