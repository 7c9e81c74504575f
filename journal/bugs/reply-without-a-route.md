# Sites lacked version 0 for 19 s after their start

**Found by** the `fetch_timed_out` events of every run on 600 real nodes: 55 to 138 without a fault. They were taken for checkpoints, whose timeouts have the same event.

**Cause.** In one run, all 55 came within 12 s of the walk's start, from the sites that had started last, and each was followed at once by `version_stored` for step 0.
Those sites had asked an acceptor for the version as soon as they had caught up. The acceptor drops a reply to a site that is not in its view yet, and
a version's timeout is 19 s among 600 sites. That the advertisements were late is inferred: no event shows a dropped reply. Meanwhile the site could answer no read.

**Fix.** The server keeps such a request for up to 10 s, until it has a route. It also refuses a request beyond its queue's limit, which it had dropped.
Both have a test in the simulator. Three later runs of 600 nodes at depth 128 (`55ef6be6`) had 3 to 7 timeouts, and answered every read.
