# The simulator required sites to accept unprovable ancestry

**Found by** sweeps of the simulator, at seeds 46267594, 46214056 and 46216002.

**How it showed.** In the first, "the ledger of site 0 lacks slot 1". Restores had erased slots 16 to 88, with more elections than a
record lists, from every disk. In the others, "no update in 60 s": with a retention of 8 slots, restored sites reported that no site has
the rows to show that the walk continues their own, while the others asked for `recover`.

**Cause.** The engine did what the [runbook](../../docs/recovery.md#two-histories) says. Rows below such a gap may be of an abandoned
history, so no site passes them on, and a site adopts no certificate that is not shown to extend its own. The final checks predated
both rules.

**Fix.** The checker judges from the true disks what can be proven, without the engine's functions. Every held row that leads to the
last recovery record by hashes or listed elections must still reach every site. The pause of a stale site is true only if no connected
disk has a row or a [stored list of elections](absent-site-never-caught-up.md) that decides. The simulated operator then empties that site's state directory, and all checks repeat.

**Not done.** In the first seed, the id of an earlier recovery could have linked the older rows. That would be a new kind of proof for
rows that their holders keep anyway, and would not help without such a recovery.

**Cost.** None. The engine is unchanged.

**Test.** `tests/simulator/test_unprovable_ancestry.py`. Planted bugs that withhold provable rows, or ignore rows or lists that decide, are violations.
