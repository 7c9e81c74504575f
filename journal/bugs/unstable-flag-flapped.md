# A site that was short of CPU time flooded its `unstable` flag on and off

**Found** by a simulation of 12 sites with 20 ms for each callback, during work on the replacement of acceptors.

**Cause.** One run that was longer than the next stall reset the count of suspensions, which withdrew the flag at once. The manual says that it lasts until a run of 5 s.
Each change is flooded, and up to 50 members nothing limits that.

**Fix.** An unstable site keeps its count until it has run for 5 s.

**Test.** `test_unstable_site_stays_so_until_it_has_had_a_stable_run` in `tests/engine/test_retries_under_load.py`.

**Cost.** A site that became unstable stays so while it stalls for 0.5 s at least once every 5 s.
