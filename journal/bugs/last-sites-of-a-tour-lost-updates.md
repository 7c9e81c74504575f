# With ready sites first, the last sites of a tour lost a third of their updates

- **Found by:** a simulation of 32 sites at depth 12, with visits of 4 s ± 60%, while examining why a lower limit on deferral failed the test of the shares. The tour's last sites had 14 to 16 updates, and the others 20 to 22.
- **Cause:** The last sites start last and cannot be deferred. They passed as soon as three results of the next round waited, often before a typical visit would have ended. A tour lasts for 32 rounds, which can be a whole run.
- **Fix:** Waiting results end no visit before it has had one turnaround, or 1.6 if its site has passed within its last eight updates.
- **Test:** `test_last_sites_of_a_tour_keep_their_share` in `tests/simulator/test_ready_sites.py`.

All figures are simulated, with the limit of 1.5 rounds below. Those of the 32 sites are one run of 200 s each.

| Turnarounds for which a visit is protected | Fewest updates, and the median | Updates a second | The same among 40 sites at depth 16, three seeds |
|---|---|---|---|
| None | 14, 20 | 3.13 | 4.2, 4.2, 4.5 |
| 1 | 16, 20 | 3.12 | 4.2, 3.9, 4.4 |
| 1.3 | 15, 20 | 3.07 | 3.8, 4.1, 4.0 |
| 1.6 | 17, 19 | 3.02 | 3.6, 4.1, 4.1 |
| **1, and 1.6 after a recent pass** | 17, 19 | 3.02 | 3.8, 3.8, 3.9 |

The last two rows are alike here. The last was chosen because a rare slow visit in a large consortium then holds the token for less time, which was not measured.

**Cost.** 4 to 11% of the rate with such unpredictable visits and rounds of two or three turnarounds. None under churn: 120 sites at depth 50 with the visits and a fifth of the faults of `fleet-churn`
had 52.0 and 51.8 sites computing, against 51.8 and 51.6 before both changes. Nor with visits of 0.5 s: those sites committed 29.1 and 29.2 updates a second at depth 40 with CPU costs, against 29.3 and 29.1.

**Not built.** An earlier start for the last sites takes the same time out of the others' window. Rounds that overlap would remove the barrier, but the token would need each site's previous turn to keep the bound.

## The limit on deferral

An independent test of real nodes found that 24 sites at depth 10, of which two are 4 times and one 7.5 times slower, made a fifth fewer updates than under release 0.6.0.

**The first explanation was wrong.** No round waited for the two sites. They were deferred, and so counted for the depth for their whole visit, which left the fast sites a window of 8 instead of 11.
The walk kept 11.3 sites computing, as its depth says. Release 0.6.0 lets such sites pass without counting them, and has about 14 computing.

| Rule, two seeds | Updates a second | Mean planned age |
|---|---|---|
| Deferred up to 2 rounds | 3.95, 4.08 | 11.7, 11.7 |
| The same, but their missed turns do not count for the depth | 3.92, 4.45 | 11.7, 12.2 |
| Up to 1 round, or 2 after a pass | 4.53, 4.78 | 11.7, 11.7 |
| Both | 4.70, 4.70 | 12.5, 12.5 |
| **Up to 1.5 rounds** | 5.08, 4.92 | 12.2, 12.4 |

The limit is now 1.5. It had failed the test of the shares only by moving the timing of the bug above.

**Cost.** The two sites have half of the others' updates, as in release 0.6.0, instead of two thirds. The [mean planned age](mean-age-with-unequal-visits.md) is 0.6 higher.
**Test:** `test_sites_that_need_two_rounds_leave_the_others_their_rate`.
