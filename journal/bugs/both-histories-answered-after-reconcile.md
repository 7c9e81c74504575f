# Both histories answered reads after `reconcile`

**Found by** an independent test of recent fixes, with real nodes.

**How it showed.** Two copies of the authority had signed recoveries. Between the push of the merged manifest and `recover`, two sites answered
reads with a `min_step` from two different models.

**Cause.** The merged manifest ends the conflict of manifests, which was all that stopped reads.

**Fix.** A manifest that lists conflicting recoveries stops reads too, until a recovery has chosen one.

**Cost.** No site answers during that time, as after a fork.

**Test.** `tests/simulator/test_conflicting_recoveries.py::test_no_site_answers_a_read_until_a_recovery_has_chosen_a_history`.
