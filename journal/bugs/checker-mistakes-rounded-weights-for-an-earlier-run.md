# The checker mistakes rounded weights for those of an earlier run

**Open.** It is an error of the simulator's checker, and no node is affected.

**Found by** a sweep of 406 new schedules from seed 930,000, while the fixes after 0.6.0 were landing. It was the only failure. One schedule was exempt, and five were still running at the end.
The first 115 ran at `0fc24876`, and the others on `992ac60e` with [the harsher stops](simulated-stops-were-milder-than-real-ones.md).

**How it showed.** Seed 930,346 ended with `weights of run id 0 are used under run id 1`.

**Cause.** The new run has 16 parameters, which were between -2 and 4 at the visit's ancestor. Its checkpoint was rounded to multiples of 9, so all of them became 0.
Those are also the initial weights of run 0, and `check_weights_run` identifies a run by the hash of the weights. The engine used the right checkpoint.

**Fix, not made.** For a rounded checkpoint, check the run of the visit's ancestor, and that the weights are its rounding. The simulated trainer is told neither the ancestor nor the multiple.
Accepting any rounding of the new run's weights would hide a real use of run 0's initial weights, because the new run's initial weights round to zero too.

**Test.** None. The seed shows it only with that source code.
