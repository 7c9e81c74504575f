# Two short stalls within visits took a site off the route for 100 s

- **Found by:** an earlier test in the simulator, and kept as an expected failure.
- **Cause:** One delay of up to 5 s was free, but any second delay within its debt excluded the site for the whole debt, even if both together were shorter.
- **Fix:** Stalls within successful visits of a stable site exclude it only once 4 s of them are unpaid. Failed visits, regenerations and unstable sites are charged as before.
- **Cost:** A site that stalls in every visit delays one to a few more turns before its first exclusion. Its long-run share of the walk's time stays at about 3%.
- **Tests:** `test_site_returns_soon_after_two_suspensions_within_its_visits` and `test_site_that_is_suspended_in_every_visit_leaves_the_route` in `tests/simulator/test_suspended_site.py`.
