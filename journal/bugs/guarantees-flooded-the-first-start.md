# The first start of 2,000 sites took 6 million frames for their guarantees

**Found by** the counters of [the runs at full size](../full-size-runs.md).

**How it showed.** `ProvisionalGuarantee` had 6 million frames in the first 20 s, during which the walk was slow.

**Cause.** A new site catches up before a witness round confirms its enrolment, and so each sent its provisional guarantee to all others. That is a frame and a search of paths for each pair of sites,
and more since the reachable sites grew in steps. A copy that was lost on its way was never repeated.

**Fix.** The guarantee is a field of the site's advertisement. It is set in the poll in which the site advertises that it has caught up, so it needs no frame of its own, and a link that comes up repairs a loss.
Only the sites of release 0.6.0 still get the message.

**Cost.** 42 bytes in the advertisement of a site's first process.

**Test.** `tests/node/test_provisional_guarantees.py`.
