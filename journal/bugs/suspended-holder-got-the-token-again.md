# A regeneration returned the token to the suspended holder (partly open)

**Found by** [the check of a release](../release-check.md), in which a repeatedly suspended node delayed saves for 16 s. That run kept no logs, so the cause below is the simulator's.

**How it showed.** One of eight simulated sites was suspended for 1.5 to 9 s, again and again. With the simulator's fixed link timeout of 2.25 s, the longest gap in 88 seeds was 8 s.
The timeouts of real links adapt to 4.5 s. With that value, 13 of 43 seeds had a gap of over 8 s, and the longest was 13.7 s.

**Cause.** A holder is suspected after 4 s, before its links time out. It then still counts as running, and a running holder keeps its turn once, because the token may never have reached it.
So the walk waited for a second silence timeout, which a false alarm may have doubled.

**Fix.** A holder that advertises repeated suspensions loses its turn at the first regeneration. Five of those 13 gaps fell to about 5 or 6 s, and none grew.

**Still open.** A site in its first suspension, or one that runs too briefly to advertise them, keeps its turn. Its silence equals that of a healthy site whose token was lost on the way, which must not lose a round.

**Test.** `test_suspended_holder_costs_one_silence_timeout`, with the open case as an expected failure.

**Cost.** Such a site waits for the next round. A candidate of release 0.6.0 decides as before.
