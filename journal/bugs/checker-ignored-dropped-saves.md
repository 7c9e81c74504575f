# The simulated operator did not know the alarm for dropped saves

**Found** by a review of the liveness check. This was an error of the simulator, and not of the nodes.

**Symptom.** A schedule in which a recovery had dropped the saves of cut-off sites ended with a false violation of liveness, because those sites rightly take no part.

**Cause.** The check accepted no pause with the cause `fork`, and its operator had no step for that alarm.

**Fix.** If the checker's own history shows that the walk has lost the site's witnessed record, the operator empties that site, as the runbook says. All checks then apply again.

**Test.** `test_simulated_operator_empties_the_sites_that_report_dropped_saves` in `tests/simulator/test_ended_generation.py`.
