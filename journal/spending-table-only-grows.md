# The spending table only grows (open)

**Found by** a review of the privacy budget. Every member stores about 400 bytes for each reboot after which a site
released something, and sends the whole table over each new link. That is about 12 MB for 600 sites with 50 such reboots each.

**Cause.** A reboot can hide a disk image, so it starts a new run, and runs are stored apart so that they add up.

**Not attempted.** Replacing old runs by their sum must still count a release of one of them that a returning member
reports late. A mistake there refunds a release, whereas the growth costs only traffic and ends with the site's budget.

**Test.** `test_number_of_stored_runs_does_not_grow_with_each_reboot`, an expected failure.
