# A restore of another site's state directory charged that site's visits

**Found by** reading the code for [a shared copy](shared-copy-path-merged-budgets.md), and reproduced on three real nodes.
A site that started once on its neighbor's backup went from 11.3% to 21.9% spent, and kept that after the right backup was restored.

**Cause.** The state directory has a copy of the budget, and named its consortium but not its site.

**Fix.** A node writes `site-id` into the directory, if its certificate has that name. The node, `doctor` and the budget's commands refuse a directory of another site before they read it.
The same run now ends the wrong start with status 1, and the share is unchanged. A separate file changes no format, and 0.6.0 ignores it.
The store id cannot serve: the manifest has it only for the first acceptors, and a wipe replaces it.

**Cost.** One file write at the first start. A site that enrols under a new name needs an empty state directory.

**What stayed.** A backup from 0.6.0 or earlier has no such file. That was [fixed later](earlier-backups-show-their-site.md).

**Test.** `tests/node/test_state_owner.py`.
