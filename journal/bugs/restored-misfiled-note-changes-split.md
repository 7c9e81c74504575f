# A misfiled note changed its split after a restore

**Found.** The property test of random histories, at seed 1319. A training note became a held-out
one.

**Cause.** The backup had the note under a patient who was removed later. The site's list deleted
it, and the repeated export added it as a new note of its right patient.

**Fix.** That deletion keeps the split under the note's identifier. The first attempt used its text,
which failed for an amended note at seed 3148.
A note that is newer than the backup keeps the split of the patient of its first, skipped row.

**Cost.** One lookup for each new note at a site with withdrawals.

**Test.** `tests/notes/test_random_histories.py`.
