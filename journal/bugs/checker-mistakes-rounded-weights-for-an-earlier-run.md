# The checker mistook rounded weights for those of an earlier run

It was an error of the simulator's checker, and no node was affected.

**Found by** a sweep of 406 new schedules from seed 930,000, while the fixes after 0.6.0 were landing. It was the only failure. One schedule was exempt, and five were still running when the sweep was stopped.
The first 115 ran at `0fc24876`, and the others on `992ac60e` with [the harsher stops](simulated-stops-were-milder-than-real-ones.md).

**How it showed.** Seed 930,346 ended with `weights of run id 0 are used under run id 1`.

**Cause.** The new run has 16 parameters, which were between -2 and 4 at the visit's ancestor. Its checkpoint was rounded to multiples of 9, so all of them became 0.
Those are also the initial weights of run 0, and the checker identifies a run by the hash of the weights. The engine used the right checkpoint.

**Fix.** If the weights of a rounded checkpoint belong to another run, the checker replays the visit's ancestor. It requires that ancestor to be of the current run, and the weights to be its rounding.
Every other use is refused as before. Accepting any rounding of the new run's weights would hide a real use of run 0's initial weights, because the new run's initial weights round to zero too.

**Test.** `test_checker_admits_zeros_in_a_new_run_only_as_the_rounding_of_its_ancestor`. With the source code of that sweep, the seed fails without the fix and passes with it.

**Cost.** None for a node.

**Review,** by a developer who did not write the change: the check is as strict as before. It newly admits only weights that equal the rounding of a current-run ancestor, which the checker replays itself.
A visit on them cannot differ from a correct one. The ancestor and the multiple come from the engine, as they do in the replay of a record.
The test fails without the comparison of the weights, and without the final refusal. It passes without any one of the other three conditions, because each of them is covered by another.
