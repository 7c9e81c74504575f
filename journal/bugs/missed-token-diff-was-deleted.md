# A receiver deleted the diff of an update whose token it had missed

**Found by** a sweep of new schedules: seed 1,300,379 at `fc45aee9`. No release had the bug.

**How it showed.** A site behind a flapping partition learned of its update only after an election, stored the diff and logged `saved`. Within 3 s it deleted that diff, without weights that contain it.
The update was still on the disks of the log and of a backup, so nothing was lost.

**Cause.** A site keeps the diffs that have a label, and makes labels from the proposals and commits that it sees. This site had seen the record only in the notice of the missed token, so the pin ended with the pending save.

**Fix.** That notice labels the record's weights.

**Test.** `test_receiver_keeps_the_diff_of_an_update_whose_token_it_missed`. The seed passes with this change alone.

**Cost.** None.
