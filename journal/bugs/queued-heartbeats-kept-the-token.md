# Heartbeats from a growing queue kept a stalled token alive (partly open)

**Found by** a search of seeds in `tests/engine/test_congested_links.py`: without lookahead, a private holder with uploads of 12 kb/s stalled the walk for up to 150 s.

**Cause.** The holder waited for its reservation, and its heartbeats took about three times the rate of its links. It resigned after 28 s, but that message waited behind another 66 s of heartbeats,
each of which restarted the acceptors' timeout.

**Fix.** A repeated proposal has its sender's time, and counts for at most twice the time since the last one. The factor leaves room for a slow clock. Release 0.6.0 ignores the field, and its heartbeats count as before.

| Simulated, the longest time without a save | Before | After |
|---|---|---|
| Seed 26 | 93 s | 26 s |
| Seed 29 | 63 s | 49 s |

Those were the two of 30 seeds in which the site was not off the route within 45 s. Both still miss that, with 47 and 96 s. None of 21 other seeds does.

**Test.** `test_heartbeats_from_a_growing_queue_do_not_keep_the_token`.

**Cost.** Nine bytes in each repeat. A holder whose messages fall behind at over twice their rate loses its visit, although it runs.

**Still open.** `test_private_site_whose_turns_are_regenerated_leaves_the_route` remains an expected failure. An earlier false alarm doubles the timeout, and each record for a reservation restarts it.
A stall of over 30 s then counts as an outage, for which no holder is charged, so the site gets a further turn.

**Rejected, by reading the traces.** A holder that resigns sooner would burn budget whenever all rounds are slow. The advertised congestion comes after 12 to 26 s, which is no sooner.
