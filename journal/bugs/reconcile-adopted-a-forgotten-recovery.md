# `reconcile` deleted the kept copy's history

**Found by** independent tests of recovery and of versions. Two copies of the authority had signed recoveries, the discarded one more.
At the push after `reconcile`, all sites adopted the discarded history. `recover` then kept it, or listed its versions, and reported no loss.

**Cause.** A manifest named one recovery record, that of the higher generation. Sites also adopted any certificate of a higher generation.

**Fix.** The merged manifest lists the recoveries of both copies, and each fenced site follows the one that its own ledger belongs to
(`config/recovery_histories.py`). Only a manifest moves a site to another generation. `recover` keeps the history of its `--url`, and
its plan names the one that is lost. A recovery record lists the generations from which it descends, so that later recoveries exclude the others.

**Failed attempt.** Fencing the walk alone kept the files, but sites still adopted the record.

**Limit.** Generations are told apart by number, step offset and elections. Two without an offset of their own can agree in all three.

**Cost.** One more field in the manifest and two in a recovery record. Such a recovery always counts as lossy.

**Tests.** `tests/simulator/test_conflicting_recoveries.py` and `tests/admin/test_reconciliation.py`.
