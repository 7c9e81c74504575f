# Without lookahead, a suspended site could delay every turn and never be charged

**Found by** a test that failed once other record hashes changed its timing: 282 updates instead of 318.

**Cause.** The site timed its handoff against the records since its last turn. If it had missed one delay, the next holder added that to the walk's time as a lag. The site then expected the token that much later, and so missed the next delay too.

**Fix.** A site that stalls repeatedly, and takes the token at the moment of resuming, counts the suspension, as it already did with lookahead.

**Cost.** Such a site can be charged the whole suspension for a token that arrived during it. Its exclusion still ends with its stalls.

**Test.** `test_site_that_runs_almost_half_the_time_costs_the_walk_little` in `tests/simulator/test_suspended_site.py`.
