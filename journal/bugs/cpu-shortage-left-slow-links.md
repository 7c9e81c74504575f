# A shortage of CPU time left sites off the route for minutes after it had ended

- **Found by:** [a starvation of 120 real nodes](../ending-an-overload.md#on-real-nodes), in which a site waited for 375 updates against a bound of 239.
- **Reproduced** on 20 real nodes that each ran for about 4 ms in 400: a wait of 47 updates against 39. Simulated with CPU costs, 2 of 6 seeds had five of 12 sites off the route 15 s after the shortage.
  The logs of the first run were not kept, so that it had this cause is an inference.
- **Cause:** A starved process sends its frames far apart, and its neighbors measured that as the rate of their links. Such a rate lasted for at least 120 s, because paths avoid the link and nothing measured it again.
  The site had been charged for its stalls, and that exclusion lasts while it has any fault, so the false rate kept it in force. Paths and timeouts used those rates too.
  Among 120 simulated sites they went on spreading after the shortage, from 7 measuring sites to 17, and the rate fell from 40 to 5 updates a second.
- **Fix:** The measuring site checks the link every 4 s, or every eighth of the time for which it has been slow. Each probe that arrives in time is followed by one of four times the size,
  so that the burst of a shaper passes only the small ones. A quarter of the expected rate withdraws the measurement. This also returns a site whose links were really slow within seconds of their repair.
- **Not chosen:** Forgiving all debts while half of the sites report stalls. Above 50 members those reports are limited, so 600 sites would never reach a half.
- **Result:** Two real runs had no violation, and no rate outlasted the shortage by more than 17 s. The 120 simulated sites had none after 10 s.
- **Cost:** About 0.6 s of a slow link for each check. A link that is slow only under lasting load is used again after each check that it passes, at intervals that grow. A neighbor of release 0.6.0 answers no probe, and its rate lasts as before.
- **Tests:** `test_links_that_seemed_slow_in_a_shortage_keep_no_site_off_the_route` in `tests/simulator/test_cpu_starvation.py`, and `tests/engine/test_rate_probes.py`.
