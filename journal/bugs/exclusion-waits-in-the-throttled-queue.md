# A site with throttled uploads keeps its turns after it has left the route (open)

**Found by** an independent test of links. With lookahead 4 and the uploads of one of eight real nodes at 24 kb/s, the walk saved 20 to 51 updates in 30 s
instead of 288, for 90 s and with 16 regenerations. The site's `status` can say that it is off the route while it still gets turns.

**Cause,** from reading the code. Only the slow site counts its failures, and its advertisement waits in the same queues as its diffs.
The count itself [waits for round trips on all links](distant-congestion-excluded-healthy-sites.md).

**Not tried.** Other sites could count its lost turns, but they cannot tell its links from a distant one, and would exclude healthy sites.

**Test.** `test_site_whose_turns_are_regenerated_leaves_the_route` in `tests/engine/test_congested_links.py`, an expected failure.
