# One site's measurement deferred publication

**Found by** an independent test of the operator's tools. After a recovery, five small private sites declared their
spending one after the other. The first measured a version alone, which gives no verdict. The next measurement
then waited from update 108 to 226, although the other four had spent nothing.

**Cause.** The pacing follows what a reporting site has paid, whether or not a verdict resulted.

**Failed attempt.** A lone measurement no longer delayed the next one once another site could train, at most once
until two sites had contributed. An independent test then kept the second site away whenever a measurement was due.
The first site paid twice in each period, and its held-out budget fell with the step to the power of -0.36 and -0.33, against
-0.19 before and the promised -0.25. A budget cannot be replaced and a late version can, so the change was reverted.

**Open.** Any early measurement must be repaid by a longer wait afterwards, or leave out the site that has paid. Neither was tried.

**Test.** The expected failure in `tests/simulator/test_unpooled_reports.py`.
