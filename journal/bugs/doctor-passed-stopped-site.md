# `doctor` passed a site that had stopped for two histories

**Found by** an independent test of the operator's tools, with conflicting manifests.

**Cause.** `doctor` read neither the stored conflict nor a stored fork, and could take the conflicting manifest for the site's own.

**Fix.** It reads the manifest that the node reads, and fails on both alarms with the command that ends them.

**Cost.** None.

**Test.** `test_site_that_has_stopped_for_two_histories_fails` in `tests/admin/test_doctor.py`.
