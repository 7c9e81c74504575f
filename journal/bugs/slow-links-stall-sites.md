# Slow links filled queues and caused regenerations

**Found by** independent tests of membership changes and of link failures. There were four causes.

1. **A slow acceptor that does not train** was sent every diff, and the walk never waited for it. Its hub's queue
   overflowed, and no version reached it, so it refused reads. Only lookahead left such an acceptor out. Now any acceptor
   that is off the route gets no diffs while they would take over three quarters of its link and a faster quorum is up.
2. **A corrected uplink stayed blocked.** Control frames are charged after they leave, and the debt was kept as a
   time at the old rate. A higher rate now rescales the debt and resets the scheduler's timer.
3. **A slow backup link** between two groups of sites carried all their transfers, while each timeout allowed for one.
   Every timeout put another copy into the queue, until holders gave the token up. While the live links depend on such a link,
   timeouts for weights now allow for 16 transfers ahead in its queue. In six simulated runs of 100 s, timeouts fell from
   12-39 to 0-1, and each run saved more updates.
4. **A slow site under lookahead** got the token faster than the weights for its saves, so those transfers piled up ahead of its versions.
   With two saves outstanding, its turn now waits while their weights arrive, for at most the visit deadline. In a
   simulated run of 70 s, 11 saves were outstanding before and 2 after, with as many updates.

**Cost.** The acceptor of case 1 must fetch the weights before it votes again. In case 3, weights that are really lost
between reachable sites are noticed later. A stopped site is noticed as soon as before. In case 4 the walk waits for
the slow site, as it does without lookahead.

**Tests:** `tests/engine/test_slow_links.py`, and `test_corrected_uplink_applies_to_the_bytes_already_charged` in
`tests/overlay/test_links.py`.
