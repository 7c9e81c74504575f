# The runbook for a lost CA omitted two conditions for training

**Found by** an independent test of the operator's tools. Sites kept their budget files and enrolled in a new consortium. While one member was absent,
none trained, and the status named a restore that had not happened. With `epsilon` 12 in the new first manifest, every site kept its limit of 8.

**Cause.** Both rules are right, and the message and the manual were not. A site that trained in the new consortium, got its older budget
files back and ran `site init` again has the same files as a new member, and one member may be the only one that knows of a release.
The budget covers both consortia, so a higher `epsilon` weakens the guarantee that the site agreed to for the same patients.

**Fix.** The status names a new state directory as a cause. The runbook states both conditions and their remedies.

**Cost.** None.

**Tests.** `tests/node/test_budget_in_new_consortium.py`.
