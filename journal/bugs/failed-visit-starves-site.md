# One failed visit kept a healthy site off the route

**Found by** independent tests that suspended a holder or its trainer once. The site was reachable and ready
again within seconds, but waited over 300 updates against a bound of 23, and `status` called it ready.

**Cause.** A failed visit made its site advertise itself as not trainable for five times the visit's duration.
That is a time, while the bound counts handoffs. The simulator took the advertisement as the truth, so it saw no wait.

**Fix.** One failure costs only its turn. [Further failures](intermittent-hang-stalls-walk.md) cost at most 8, 64 and then 512 rounds, and
never more time than before. `status` reports what remains. The simulator counts the wait of any site whose
machine could train, and has its own count of failures and its own copy of these limits.

**Cost.** A trainer that stays hung holds the token once more. Saves and hung visits in 30 simulated minutes, with 8 sites, visits of 0.4 s and a
deadline of 30 s:

| trainers that stay hung | 0.4.0 | now |
|---|---|---|
| 0 | 4,449, 0 | 4,449, 0 |
| 1 | 3,928, 7 | 3,854, 8 |
| 3 | 2,892, 21 | 2,670, 24 |

**Test:** `tests/simulator/test_failed_visits.py`. Its last case restores the old rule, and the checker must object.
