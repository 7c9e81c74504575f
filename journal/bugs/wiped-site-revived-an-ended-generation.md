# One wiped site revived the generation that a recovery had ended

**Found by** an independent test of the core on nine real nodes. Four acceptors were cut off, and `recover` ran at the other five. One of those five was then wiped,
and started on the acceptors' side. The old generation logged `saved` again, and fresh reads fell from step 63879298000058 to 23. When the partition ended, those saves vanished without an alarm.

**Cause.** With up to 13 members, an empty disk counted again on the acceptors' word, because no *replacement* can miss four acceptors. But a *recovery* fences only a majority, and misses four from nine members on.

**Fix.** A wiped or restored disk is admitted by the acceptors alone only where no recovery can miss a quorum of them: up to 8 members. Beyond that it needs a witness round of intact members, as it always did from 14 on.
The rule is local to the wiped site, so it needs no protocol level. The simulator's own model of a true pause follows it.

**Cost.** With 9 to 13 members, wiping so many that no majority keeps its state now needs `parallax recover`, even if four acceptors survive.

**Test.** `test_wiped_site_does_not_revive_the_generation_that_a_recovery_ended`.

## A disk image instead of the wipe

The same test showed it on 17 nodes with a disk image, which nothing on the site reveals.

**Fix, in part.** The neighbors expose an image that is older than the partition. With a newer one the earlier generation still saves, but its sites keep those saves and raise the alarm.
`../ended-generations.md` has the options, and the proof that the rest cannot be prevented.

**Tests.** `test_image_from_before_the_partition_is_exposed_by_the_neighbors`, `test_saves_of_a_revived_generation_are_kept_and_raise_the_alarm`, and the expected failure
`test_image_from_the_partition_does_not_revive_the_generation_that_a_recovery_ended`.
