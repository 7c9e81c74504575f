# One site with a full disk stopped the follower

**Found by** an independent test of the clients. The site went on listing its last stored version, which the others had deleted, and could not export it. The follower retried that step for as long as the disk was full.

**Cause.** The wait for a listed version had no deadline.

**Fix.** After 30 s of failures, the follower skips a version that no site with the newest one lists. Counting a site with a storage error as outdated was rejected: it covers one cause of a failed export, and a slow disk reports that error too.

**Cost.** Such a version is not delivered, like any other that the sites no longer keep.

**Test.** `test_version_that_only_an_outdated_site_lists_and_fails_to_export_is_skipped` in `tests/serving/test_follower_sites.py`.
