# One site's measurement deferred publication

**Found by** an independent test of the operator's tools. After a recovery, five small private sites declared their
spending one after the other. The first measured a version alone, which gives no verdict. The next measurement
then waited from update 108 to 226, although the other four had spent nothing.

**Cause.** The pacing follows what a reporting site has paid, whether or not a verdict resulted.

**Fix.** Once another site can train, a lone measurement no longer delays the next one. Not pacing it at all was
rejected: the first site would pay a sixth of its budget for every version while the others wait. For the same reason
the exception applies once, until two sites have contributed to a measurement.

**Cost.** One more report at the first site, and one field in the record.

**Test.** `tests/simulator/test_unpooled_reports.py`.
