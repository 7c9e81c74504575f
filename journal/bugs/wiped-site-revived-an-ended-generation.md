# One wiped site revived the generation that a recovery had ended

**Found by** an independent test of the core on nine real nodes. Four acceptors were cut off, and `recover` ran at the other five. One of those five was then wiped,
and started on the acceptors' side. The old generation logged `saved` again, and fresh reads fell from step 63879298000058 to 23. When the partition ended, those saves vanished without an alarm.

**Cause.** With up to 13 members, an empty disk counted again on the acceptors' word, because no *replacement* can miss four acceptors. But a *recovery* fences only a majority, and misses four from nine members on.

**Fix.** A wiped or restored disk is admitted by the acceptors alone only where no recovery can miss a quorum of them: up to 8 members. Beyond that it needs a witness round of intact members, as it always did from 14 on.
The rule is local to the wiped site, so it needs no protocol level. The simulator's own model of a true pause follows it.

**Cost.** With 9 to 13 members, wiping so many that no majority keeps its state now needs `parallax recover`, even if four acceptors survive.

**Test.** `test_wiped_site_does_not_revive_the_generation_that_a_recovery_ended`.

## Still open: a disk image instead of the wipe

The same happens at any size from nine members if the site returns to a disk image that nothing reveals. The docs promise that three such rollbacks lose nothing, but a recovery by a bare majority shares only one site with the next witness quorum.

To the cut-off side, that run equals one without a recovery, in which the site has merely rebooted. So one of three promises must give way:

| Option | What it costs |
|---|---|
| A rebooted disk counts only within a replacement quorum, until it has rejoined | The walk no longer runs with any majority. With 12 members and six down, it would need three to return from a reboot instead of one |
| `recover` needs a replacement quorum, or else `--absent-sites-stopped` | `recover` is mostly needed exactly when that quorum is missing. Nearly every use would carry the option, which nothing can check |
| Tolerate no image among a bare majority until the absent sites have the new manifest | Today's behavior |

Neither of the first two was built. The second is the cheaper, and is safe whenever the operator's statement is true. A founding committee, which must admit empty disks, has the same gap for wipes.

**Test.** `test_disk_image_does_not_revive_the_generation_that_a_recovery_ended`, an expected failure.
