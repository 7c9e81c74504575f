# `push` accepted key replacements that ended the majority

**Found by** an independent test of the operator's tools. One push replaced the keys of three of five running sites, exited 0, and paused the walk.

**Cause.** The check for a connected majority ignored that a node loses its links until it restarts with its new key.

**Fix.** Such sites count as disconnected, for the majority and the acceptors' quorum. A first fix missed the quorum, as a second independent test showed.
One key can be replaced although no acceptor can be spared. A manifest that also revokes the old key is still pushed, because an exposed key must be locked out.

**Cost.** Replacing more keys than the acceptors can spare takes several pushes, or `--force`.

**Test.** `test_push_counts_sites_with_replaced_keys_as_disconnected` in `tests/admin/test_distribution.py`.

**The same mistake elsewhere.** A review found that the check of the ledger's earlier lists of members still counted such a site as running, so one new key could stop the walk until that site had restarted.
It now counts as disconnected there too (`test_new_key_is_refused_while_the_ledger_needs_that_site`).
