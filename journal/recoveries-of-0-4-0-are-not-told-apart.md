# Two recoveries of release 0.4.0 are not told apart

**Found by** an independent test of recent fixes, with real nodes. **It is open.**

**How it showed.** Under 0.4.0, two copies of the authority each started generation 1, at slots 73 and 8. After the upgrade, `reconcile` ran in the
second copy. At the push, the site with the first history deleted its rows 8 to 72. The plan could say that no answering site has the other history, and
`audit` reported the gap. `recover` kept the right weights in every run.

**Cause.** Those recoveries have no step offset, and their descendants list no earlier elections. `select_history` ranks both histories equally, and takes
that of the copy in which `reconcile` ran. Also, `receive_ancestry` can take a `recover` row, which has no votes, as the proof of a fork, and then rejects the reply.

**Considered.** Preferring the later recovery record only moves the error to the other history. An exact fix stores which recovery a site has adopted,
and names it in survey replies and in the plan. That changes three formats, and has not been tried.

**Test.** `tests/admin/test_recovery_histories.py`, as an expected failure.
