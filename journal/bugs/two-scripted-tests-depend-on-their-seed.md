# Two scripted tests depended on their seed

**Found by** a change that shifted the timing of every scripted simulation's start, and failed both. Both missed a precondition. Neither showed a lost save or a broken promise, and the engine is unchanged.

## `test_site_waits_for_a_late_checkpoint_while_its_turn_is_far`

- **Showed:** one timeout, at the seed offsets 3 and 11 of 0 to 11.
- **Cause:** The test delayed every checkpoint by 3 s, and assumed that each comes about 18 turns before its use. A site that is late in one round and early in the next gets it a few turns before.
  The two sites timed out at distances of 1 and 3, where they are meant to.
- **Fix:** Only the chunks for sites at a distance of 12 or more are delayed, and at least four sites must be. The delay is the same, the run is no shorter, and every timeout of any site still fails the test.

## `test_recovery_keeps_a_save_on_the_disk_of_its_receiver_alone`

- **Showed:** 6 of 17 receivers had the weights at offset 2, and the test expected over half.
- **Cause:** So that the snapshots spread, a round's receiver gets one only if it had none of the last six, which is half of the sites outside the log. A site that has just had one in place of a receiver in the log is then passed over,
  and its own goes to a third site. How often that repeats depends on the route. The first guess, that bursts of updates caused it, was wrong: single updates were passed over too.
- **Fix:** The test follows the snapshots, and takes the next eight rounds whose receiver is outside the log and had none of those six. Each must have the weights when it logs `saved`, and a recovery from the last one's disk must keep its save.
  The share of all receivers is no longer asserted. No document promises one, and the others remain a known issue.

## Checks

Both pass at the offsets 0 to 15. Both fail at each of the offsets 0 to 5 without the behavior: the first if `_has_slack` returns False, and the second if `_choose_site` ignores the receiver.
