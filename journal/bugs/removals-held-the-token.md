# A series of `data remove` held the token for 60% of the time

**Found by** an independent test under overload.

**Cause.** After three passes, a holder waits for its visit, which guarantees a slow site its share of updates. Each removal restarted the visit, and with it that wait.

**Fix.** Once a removal has ended a visit, the site passes at once, until a turn has taken a result again. It needs no wait to catch up, because a finished result waits for the token.

**Result.** In 20 simulated seconds, the other sites' updates were 31, 49 and 107 with 5, 9 and 17 members. They are now 187, 296 and 266, against 151, 248 and 265 without removals.

**Test.** `tests/simulator/test_repeated_removals.py`.
