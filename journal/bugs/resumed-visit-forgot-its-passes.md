# A visit that was resumed after a restart forgot its passes

**Found by** a sweep of new schedules: seeds 1,100,864, 1,100,972 and 1,101,089 at `65edad75`. No release had the bug.

**How it showed.** A record had an ancestor of age 82, where its `max_age` of 6 and its `pass_count` of 0 allow 76.

**Cause.** The site had passed once, which extends the step until which its result may wait. The stored visit kept that step, but not the count of passes.
After the restart the update was within its true limit, and its record understated the passes that justify its age.

**Fix.** The stored visit has the count too. A file without it reads as 0.

**Test.** `test_resumed_visit_states_the_passes_before_the_restart`. The seeds pass with this change alone.

**Cost.** Twelve bytes in the file.
