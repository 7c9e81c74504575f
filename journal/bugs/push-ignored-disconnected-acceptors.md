# `push` accepted new keys that disconnected another acceptor

**Found by** an independent test of the fixes. One push replaced the keys of three acceptors, which were the only neighbors of a fourth.
It exited 0, and the walk paused until they restarted.

**Cause.** `check_push_safety` counted disconnected sites against the majority of members, but not against the acceptors' quorum.
Removals and changed links had the same gap.

**Fix.** Removed, rekeyed and disconnected sites count together against both.

**Cost.** Acceptors rotate, so every such site counts as one. Replacing the key of several sites' only neighbor can need another link, or `--force`.

**Test.** `test_push_counts_a_site_that_loses_every_live_neighbor_against_the_quorum` in `tests/admin/test_distribution.py`.
