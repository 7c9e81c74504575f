# A mistyped `site_id` got advice to discard the state directory

**Found by** a review of [the check of a directory's owner](other-sites-backup-merged-budgets.md).

**How it showed.** With a wrong `site_id`, the node said to move its own intact state directory away and start with an empty one. `doctor` advised restoring the budget file, or copying the other site's certificate.

**Cause.** The check compared two values, and always blamed the directory. `doctor` printed the default fix of whichever check met the error.

**Fix.** The certificate and its key are the third opinion. If they name another site than `site_id`, the node, `doctor` and the budget's commands say which `site_id` to set, before they open anything.
If they confirm `site_id`, the advice is to change `state_directory`. It never moves the directory, which may be another node's. The operator guide has the steps to rename a site.

**Cost.** `doctor` runs no further check until the mismatch is corrected.

**Tests.** `test_mistyped_site_id_is_named_as_the_cause_and_changes_nothing` and `test_doctor_names_the_setting_for_another_sites_directory` in `tests/node/test_state_owner.py`.
