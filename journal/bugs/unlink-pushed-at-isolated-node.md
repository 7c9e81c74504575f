# An isolated node accepted an `unlink` that ended the quorum

**Found by** an independent test of the fixes. With one of five sites stopped, `unlink` left another without a running neighbor.
`push` at a briefly isolated node exited 0. The manifest spread when that node reconnected, and the walk paused.

**Cause.** The checks of links and keys applied only if the node saw a majority or a quorum.
Without one, [only removals](removal-pushed-at-isolated-node.md) were refused.

**Fix.** Such a node also refuses to remove a link or replace several keys. It still accepts added links, revocations and one new key,
which can end a pause or its own isolation.

**Cost.** Those changes need `--force` while most sites are down, and at an isolated site that missed their push.

**Test.** `test_node_without_a_majority_or_quorum_refuses_to_close_links` in `tests/admin/test_distribution.py`.
