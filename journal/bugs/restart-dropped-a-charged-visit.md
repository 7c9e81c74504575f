# A restart dropped a visit that the budget had paid for

**Found by** a comparison of the code with the design's rule on charged visits.

**Cause.** An early result was only in memory, and a stop cancelled a running visit.

**Fix.** See [the design](../stored-visits.md).

**Cost.** One file write without fsync for each private early visit, of the size of its deltas. A stop takes up to one visit longer.

**Tests.** `tests/simulator/test_dropped_visits.py`, and `tests/node/test_visit_file.py`.
