# Checks had become looser than in 0.6.0

**Found by** a review of the checks' changes since cd6ee57b.

**Cause.** Allowances were added where a stricter check or another seed had failed.

| The check accepted | Now | What that showed |
|---|---|---|
| Any pass and age for 30 s after a change of acceptors or a manifest | Neither is an excuse | [A late tail was used a round later](late-tail-was-used-a-round-later.md) |
| Any pass and age while no quorum was reachable | The declared rates of all links count | |
| Passes of a site whose visit was short against the links' delays | Only a visit of over eight times the median, as in 0.6.0 | |
| A debt after a cut of one link, or a lost frame | Only after a suspension, an outage of all links, delayed frames or a failing machine | |
| The whole debt of a site that ever had a fault on a link | The exclusion ends 30 s after the fault, or when a measured rate must have expired. Delays that recur without an advertised fault still allow the whole debt, as documented | |
| A congestion of 27 s, and an advertisement within 135 s on one seed | Both ends advertise within 45 s, and no path moves, on four seeds | [Advertised late](congested-link-advertised-late.md) |
| Two failing seeds for a holder with slow uploads | None of four without privacy. With privacy, only if its result waited for a reservation | Open: 6 of 71 seeds take 46 to 159 s. Without privacy, none of 41 took over 33 s |
| A slow relay for 30 s, on two seeds | 90% of the rate from 20 s, on four seeds | Open: 2 of 8 seeds have 90% from 10 s, and one run had 42%. The one that 0.6.0 required had passed by its seed |
| Eight tries, and 2 to 12 unplanned sites, for a short notice | One try, and 2 to 5. The next holder waits 0.2 s for the advertisement | |
| No liveness check after a forged `grid_multiple` | A plain test, since that bug is fixed | |

The checker of copies, the eligibility of sites, the release check's waits and the added wait in `test_live_versions.py` were compared by reading, and accept nothing more than before.
The test of a blackout without the receiver's region no longer restores the receivers of later records, whose witnessed weights could be lost with all of their disks. It was left so.

**Tests.** `tests/simulator/test_slowness_checker.py` and `test_exclusions.py` plant bugs behind these allowances.
