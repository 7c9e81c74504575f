# A site with a throttled upload never left the route

**Found by** an independent test of links. With the uploads of one of eight real nodes at 24 kb/s, the walk saved 10 to 17 updates in 30 s instead of 72,
with 3 to 6 regenerations. The site spent privacy budget on updates that nobody received, and no `status` named a cause.

**Cause.** A link is paced only to its declared rate, so the holder's heartbeats and its proposal waited behind its diff in the TCP stream, and the acceptors regenerated the token.
Only a later holder's resignation made a lost update a failed visit. The simulator hid this, because its control frames always overtake weights.

**Fix.** A turn is a failed visit if an election takes the slot after its parent. It is not if the process was suspended, a site became unreachable,
the quorum was lost, or the holder resigned for another cause.

**Cost.** The first rule also blamed healthy sites. A turn now counts only if [all links of its holder are congested](distant-congestion-excluded-healthy-sites.md).

**Tests.** `test_regenerated_turns_count_once_all_links_are_congested` and `test_turn_that_an_outage_interrupts_is_no_failed_visit` in `tests/engine/test_congested_links.py`,
whose links deliver all frames in order.
