# One site with undeclared slow links slows the walk (open)

**Found by** an independent test of links. With one of eight real nodes at 24 kb/s, the walk saved 3 to 10 updates in 30 s instead of 73.

**Cause.** Routes, timeouts and pushed diffs follow declared rates only. The site's turns take up to 20 s, and most succeed. In the
simulator, those slow successes also span enough time to reset its count of failed visits.

**Attempts,** in the simulator, where 45 s hold 112 visits.

- Counting a late turn as a failure broke the bound on a site's wait.
- Not counting it as a success gave 66 to 112 updates in 45 s instead of 6 to 26, but only after 90 to 180 s. It did nothing for a site
  with one slow link among fast ones (60 to 74). It also lengthens the stated penalties, so it was not kept.

Measured rates would not help: with the true rate declared, the simulated walk saves 2 to 15 updates, because the bound on the wait gives the site a turn in every round.

On real nodes most of those turns were lost. That part is fixed: see [regenerated turns](regenerated-turns-were-no-failures.md) and [congested links](congested-links-hid-the-token.md).
What remains is a site whose slow turns succeed.

**Test.** `test_site_with_undeclared_slow_links_leaves_half_of_the_updates` in `tests/engine/test_slow_links.py`, an expected failure.
