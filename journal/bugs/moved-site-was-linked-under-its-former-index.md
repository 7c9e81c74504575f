# A site that `reconcile` had moved was linked under its former index

**Found by** an independent test of the operator's tools. Two copies of the authority each added a site at index 5,
so `reconcile` gave both new ones. One of them then started with its old manifest. It never got the new one, and
it took the other site's privacy spending, 13% of its lifetime budget, as its own.

**Cause.** A link was admitted by site id and key, and every message then names sites by index. The neighbors dropped
the site's status, which would have made them send the manifest. The site read entry 5 of their spending table.

**Fix.** The handshake names both indexes. If the ends disagree, the connection carries only the newer manifest, like
any refused one. A node at a retired index asks for a restart, instead of reporting its removal.

**Cost.** Two integers in each hello. A moved site that was down during the push needs one more restart.

**Test.** `test_site_under_its_former_index_gets_the_manifest_and_no_link` in `tests/overlay/test_manifest_exchange.py`,
and `test_site_at_a_retired_index_asks_for_a_restart` in `tests/engine/test_stale_and_revoked_sites.py`.
