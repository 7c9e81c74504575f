# A finished rollback ran again after a lossy recovery

**Found by** an independent test of the runbook. After a rollback, four of five sites lost their disks, and `recover`
restarted at step 0. When the fifth site returned 160 updates later, the walk rolled back to its abandoned version.

**Cause.** The manifest keeps an order for good, and only the ledger marks it as done. The recovery lost that mark.

**Fix.** A recovery that can lose updates drops an order whose target it does not keep, and any order if it has weights
but no ledger. Other orders stay, since the recovered weights are from before them. The plan says which applies.

**Cost.** None. **Test.** `test_finished_rollback_to_an_abandoned_version_is_not_repeated`.
