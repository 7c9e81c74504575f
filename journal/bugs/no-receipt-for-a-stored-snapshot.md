# A site that already had a round's weights sent no receipt

**Found by** a random schedule with required snapshots, before any release.

**Symptom.** After a recovery the walk saved nothing. By default, requests for snapshots would only have timed out.

**Cause.** The receipt followed the write of a new file. Every site had these weights as a version, so nothing was written, and the version's receipts had gone to an earlier coordinator.

**Fix.** The recipient reports each snapshot that it was sent once its disk has the verified weights, whenever they were written. It costs nothing.

**Test.** `test_site_that_has_the_snapshot_already_sends_a_receipt` in `tests/engine/test_round_snapshots.py`.
