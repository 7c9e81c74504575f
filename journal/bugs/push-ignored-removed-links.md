# `push` accepted an `unlink` that ended the majority

**Found by** an independent test of the operator's tools. The only remaining path between two groups led through a stopped site.

**Cause.** The check counted the reachable sites, and ignored the new manifest's links.

**Fix.** It counts the largest group of reachable members that the new links connect.

**Cost.** None.

**Test.** `test_push_refuses_links_that_connect_the_majority_only_through_a_stopped_site` in `tests/admin/test_change_validation.py`.
