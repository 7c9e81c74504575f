# Two recoveries of release 0.4.0 deleted rows of the kept history

**Found by** an independent test of recent fixes, with real nodes.

**How it showed.** Under 0.4.0, two copies of the authority each started generation 1, at slots 73 and 8. After the upgrade, `reconcile` ran in the
second copy. At the push, the site with the first history deleted its rows 8 to 72. The plan could say that no answering site has the other history, and
`audit` reported the gap. `recover` kept the right weights in every run.

**Cause.** Those recoveries have no step offset, and their descendants list no earlier elections. `select_history` ranked both histories equally, and took
that of the copy in which `reconcile` ran. Also, `receive_ancestry` could take a `recover` row, which has no votes, as the proof of a fork, and then rejected the reply.

**Fix.** A site whose anchor fits several recoveries assumes none of them. It deletes and copies no rows until the next recovery, and its plan counts only sites
that are shown to have its history. The new manifest keeps only the recovery positions that all fitting histories share; parent hashes remove the other
abandoned rows. The plan lists the kept elections, as after a fork, because the recovery ids are equal. A `recover` row counts as one without a certificate.

**Rejected.** Preferring the later recovery record moves the error to the other history. A site's stored recovery row can have expired, and an empty site
stores the first one before it adopts a certificate of either history.

**Cost.** No format changes. A site of the shorter history that cannot verify the longer one refuses to plan until those nodes are stopped, so that history can be kept
only with a majority of other sites.

**Tests.** `test_recoveries_with_equal_ids_keep_their_rows` and `test_recovery_row_proves_*` in `tests/simulator/test_conflicting_recoveries.py`, and `tests/admin/test_recovery_histories.py`.
