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

The published counter cannot be kept rising there either, since A and B must publish the same number. Three ways were
examined, on paper only. A fixed jump at each blackout repeats when the same images are restored twice, and B usually has
already made that jump. A random jump is as often lower as higher. A number from the wall clock would renumber the versions at
every plain blackout, and one clock that is wrong by years, as is common after a power loss, would defeat it for those years. A reader
that sends `min_step` is refused instead of answered from an older step.

**Tests.** `test_images_of_all_other_sites_wait_for_the_member_that_has_the_saves` in `tests/simulator/test_restores.py`,
and three expected failures beside it.
