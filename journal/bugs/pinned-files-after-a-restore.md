# Hashes added by `pin-model` were missed after a restore

**Found by** an independent test of the upgrade. A site that restarted with an empty state directory could not load the model, and an
older copy of the authority could not reconcile.

**Cause.** Workers kept the model of the manifest with which the node had started. The merge of two manifests ignored file hashes.

**Fix.** Each new worker gets the current manifest's model, and the merge keeps the hashes of both copies.

**Cost.** None.

**Tests.** `tests/node/test_pinned_hashes.py`, and `test_merge_keeps_the_file_hashes_that_either_copy_pinned` in
`tests/admin/test_distribution.py`.
