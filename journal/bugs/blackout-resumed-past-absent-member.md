# Disk images of a quorum lost saved updates

**Found by** an independent test of restores. Images of the acceptors were restored and rebooted. The walk resumed from
them with no alarm, even while an absent member still had the later saves. When it returned, there were two histories.

**Cause.** The `blackout` rule waited only for the acceptors and the last receivers that the old images knew.

**Fix.** It waits for every member, and the status names those that are missing. A member with a newer certificate then
exposes the restore, and `parallax recover` keeps its saves. The simulator's exemption requires that every member was
reachable. The Spin model has a follower whose copy must survive, and a mutant that does not wait for it.

Removing the absent member does not end the pause: records count the removed sites, and a removal since the newest
certificate needs `recover`.

**Cost.** After four acceptors reboot together, one member that stays down pauses the walk until it returns or an operator
runs `recover`. That includes an enrolled member that has never started. With 600 sites this is the likely case.

**What remains.** Two restores recreate, byte for byte, a state from which the walk must continue by itself.

1. Images erase an update from every disk. Take run A, in which all sites lose power at step 6 and return a day later, and
   run B, in which they train to step 46 and are then restored to step 6. Every site has the same disk and gets the same
   messages in both. A rule that resumes in A resumes in B.
2. Images put a majority back before the first commit, with all other sites absent. That is a staggered first start.

**Attempt: a rising counter.** Runs A and B must publish the same number, so only a jump at every blackout can help. A fixed
jump repeats when the same images are restored twice, and a random one is as often lower as higher. A jump from the clock was
built: the record that ends a blackout moved the step and the published version to a range given by the seconds on its author's
clock. With 12 simulated sites and the rule on consecutive steps relaxed, readers saw:

| Case | Last read before | First read after |
|---|---|---|
| Images of all sites | 30 | 15 x 10^12, with the untrained weights of step 0 |
| The same images again | 15 x 10^12 + 22 | 25 x 10^12 |
| The same, with the clock set back, as in a snapshot with memory | 15 x 10^12 + 22 | 1 x 10^12 |
| A plain blackout | 30 | 33, and soon 15 x 10^12 + 52 |

It was not kept. The counter still goes back with the clock. Every plain blackout breaks the rule that `step` rises by one for
each update. Ranges of one second pass the integers that JSON clients hold exactly within three hours. Worst, it removes the only
alarm: today a reader that sends `min_step` is refused after such a restore, and with the jump it gets weights that lost weeks of
training under a higher number, which no operator has accepted.

**Not built: a first start that waits for every member.** That closes the second case, and no consortium could then start while one
enrolled hospital is not ready. A time limit on starting with a majority misses the likely case, a pilot that is reset to its
images within days.

**Tests.** `test_images_of_all_other_sites_wait_for_the_member_that_has_the_saves` and
`test_images_of_four_of_seven_sites_lose_no_saved_update` in `tests/simulator/test_restores.py`, and the expected failures beside them.
