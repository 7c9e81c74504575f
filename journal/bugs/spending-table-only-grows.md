# The spending table grew with each reboot

**Found by** a review of the privacy budget. Every member stored about 400 bytes for each reboot after which a site
released something, and sends the whole table over each new link. That is about 12 MB for 600 sites with 50 such reboots each.

**Cause.** A reboot can hide a disk image, so it starts a new run, and runs are stored apart so that they add up.

**Fix.** Once every member has answered since the node's start, none can report a further release of an ended run. The site then announces
one entry for the range of those runs, which replaces them at every member. A range starts after the last declaration and the last restored cost.
Restored files are compared with it by cost too, because in a count one run's unannounced charges could offset another's releases.

Continuing the old run after a quorum's answer was rejected: a release that only an absent member knows would be offset by new ones.

**Cost.** One appended field. A site with several ended runs asks one member per second until all have answered, so a member that stays down
postpones this until it is removed. Each restore or declaration still leaves a few entries. A release that was erased at the site and at every
member, which the guarantee excludes, is no longer recovered from a member's newer backup once its run is combined. The site's own backup still has it.

**Tests.** `tests/node/test_combined_runs.py`, `test_number_of_stored_runs_does_not_grow_with_each_reboot` and `tests/node/test_budget_histories.py`.
