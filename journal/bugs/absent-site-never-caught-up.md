# A site that was absent for longer than the retention never caught up

**Found by** a sweep of the simulator, as "P5: site 2 is reachable and got no visit" at seed 46239110. A change to elections was suspected,
but had only altered the run. The site was restored, 14 elections followed, and the others kept 8 ledger rows.

**Cause.** A record lists nine elections. Beyond those, only ledger rows could [show that the walk continues](hidden-fork-was-adopted.md)
a site's own history, and they expire: by default after less than four days at 1.6 updates a second. The site then needed an operator.

**Fix.** Each site stores the slots and ids of the last 4,096 elections of its anchor, whatever the retention. Its answer about ancestry names the election
of the requested slot. An equal id is the same proof as one that a record lists. The list keeps older entries only if a new anchor lists
one of them, so it never mixes two histories.

Keeping the rows of elections instead was rejected, because audits, ledger copies and recoveries would have to treat them specially.

**Cost.** One more stored value of at most 45 kB, rewritten at each election, and one field in a message.

**Limit.** A site's list starts anew when it misses more than eight elections or loses its disk, and has nothing from before release 0.5.0.
If no list and no row reaches back far enough, the absent site still needs an empty state directory.

**Test.** `test_site_catches_up_after_many_elections_whose_rows_have_expired` in `tests/engine/test_hidden_forks.py`.
