# A finished rollback ran again after a lossy recovery

**Found by** an independent test of the runbook. After a rollback, four of five sites lost their disks, and `recover`
restarted at step 0. When the fifth site returned 160 updates later, the walk rolled back to its abandoned version.

**Cause.** The manifest keeps an order for good, and only the ledger marks it as done. The recovery lost that mark.

**Fix.** A recovery that can lose updates drops an order whose target it does not keep, and any order if its weights are from
beyond the surviving ledger. Other orders stay, since the recovered weights are from before them. The plan says which applies.

**Failed attempt.** The first fix covered only a ledger that was lost entirely. An independent test of restores copied backups from before a
rollback over all state directories. `recover` resumed from the newest files, and the order then discarded their 61 saved updates.

**Cost.** Files do not show whether they follow an order, so one that was still pending can be dropped too, and must be signed again.

**Tests.** `test_finished_rollback_to_an_abandoned_version_is_not_repeated` and
`test_finished_rollback_does_not_replace_weights_from_beyond_the_restored_ledger`, in `tests/simulator/test_surviving_weights.py`.
