# A rollback to one site's version was taken for an import

An independent test of versions rolled back to a version that only a site with a larger `retained_version_count` had. The rollback
record left the old version published, and made the base model the baseline.

The holder fetched the weights from a neighbor at once, but merged that neighbor's list only at its next update, and so found no
evaluation of them. It now also searches its neighbors' lists. There is no cost.

Test: `test_rollback_to_a_version_that_one_site_retains_is_published_at_once`.
