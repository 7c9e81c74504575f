# Congested links hid the token from its holder

**Found by** a run of eight real nodes, with the links of one at 24 kb/s in both directions. The walk saved 5 to 13 updates in 30 s instead of 72.

**Cause.** Pushed diffs filled the network's queues, and the site received its messages up to minutes late. Bytes kept arriving, so no link timed out.
It stayed on the route, and could not [count its lost turns](regenerated-turns-were-no-failures.md), because it had not heard of them yet.

**Fix.** The status messages between neighbors carry a timestamp and an echo. Paths avoid a link for 120 s after both ends have measured a round trip of 4 s more than its declared rate and delay explain.
A site leaves the route while the last round trip on each of its links is that long.

**Failed attempts.**

- Avoiding links without leaving the route: once all queues were full, the simulated walk fell to 6 of 112 updates.
- Leaving the route for as long as all links are avoided: that broke the bound on the wait for a site whose turns succeeded.
- Measuring one-way delays: they accumulate the difference between clock rates.

**Cost.** 18 bytes in a status, which is now encoded for each neighbor, and one field in an advertisement. A site whose only link is congested is off the route meanwhile, whichever end is at fault.

**Tests.** `tests/engine/test_congested_links.py`.
