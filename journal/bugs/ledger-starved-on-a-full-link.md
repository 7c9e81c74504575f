# A site on a full link never got its missing rows

**Found by** simulator seed 46023373 of 0.4.0: after a recovery, a site lacked slot 23 for good.

**Cause.** Not the recovery. The site's only link had 1 Mb/s, and the walk ran with lookahead. In the trace its neighbor
answered every request, and from then on no reply arrived: rows have a lower priority than the token's weights.

**Fix.** After 8 s without a reply, a request is marked urgent. Up to 64 rows then travel at the token's priority.

**Cost.** On such a link, a reply delays the weights by up to 60 kB.

**Test.** `test_rows_cross_links_on_which_weights_leave_no_room_for_lower_priorities` in `tests/simulator/test_ledger_sync.py`.
