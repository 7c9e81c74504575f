# Short visits made healthy acceptors spare, and saves then waited for downloads

**Found** by simulating 600 sites with visits of 0.1 s on a backbone of 100 to 1,000 Mb/s, after a run of real nodes on such a topology had taken 7 s for the median save.
That the real run had this cause is inferred.

**Cause.** An acceptor gets no diffs if its links seem too slow for them and a quorum of faster ones is up. The estimate of the rate assumed that a turnaround is at most
four visits, and otherwise followed bursts of 20 updates. Three acceptors with 100 Mb/s became spare while the diffs needed 19 Mb/s. That left four keepers, and a save needs five.

**Fix.** The estimate uses the measured turnaround. A site that is needed as one of five keepers is spare only if the mean rate since the last version exceeds its links, or its log lags.
The better estimate at first kept an acceptor behind the region's 20 Mb/s link in the log, whose diffs took 43% of that link and a third of the rate. So a site that is four times
slower than five keepers is spare once the diffs need a quarter of its links.

**Tests.** `tests/engine/test_spare_keepers.py`. [Saves behind a slow link](../saves-behind-a-slow-link.md) has the figures.

**Cost.** After a pause, such a site may get more diffs than its links carry, until it has lagged for 5 s.
