# Sites that returned late in a round held up all others

- **Found by:** a run of 600 real nodes on 12 machines at depth 100. When 50 sites returned after a power loss, the walk made 0 to 2 updates a second instead of 35, once for 7 s and once for 25 s.
- **Cause:** A site that returns has its turn at the end of the round, and no result of the next round can be appended before that. These sites had been up for seconds, so almost all passed.
  Their machine was saturated by their start, which made each pass take up to 2 s. Once half of the depth has passed, holders also wait for a turnaround each.
- **Fix:** In about the last 15 s and one turnaround of a round, holders mark the sites that are unreachable or catching up as served. They have their turns in the next round, in which they can be deferred until they have a result.
  The bound from a site's return is unchanged, since it is that of a site which has just had its turn. Holders of release 0.6.0 follow the marks.
- **Failed attempt:** Marking only the sites that are catching up. That state lasts for about a second, and in two of four simulated cases no holder saw it.
- **Result:** Simulated on 64 sites at depth 12, of which 11 return with first visits of four times the usual length. Updates in the next 20 s, one run each:

| Turns left in the round, about | 8 | 20 | 30 |
|---|---|---|---|
| Before, two seeds | 94, 99 | 62, 69 | 68, 84 |
| After | 110, 106 | 112, 111 | 111, 107 |

  The marks shift the moment of the return between the two rows. The run of 600 real nodes is not part of this result.
- **Cost:** A site that is absent in that time loses its turn in the round, even if it returns with a result. A site that is still slow at the end of the next round passes as before.
- **Also tried:** 24 seeds with restarts of random sites among 10 to 36, at depths of 2 to 16 and with unequal visits, exceeded no bound on the wait.
- **Test:** `tests/simulator/test_returning_sites.py`.
