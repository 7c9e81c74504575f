# Starting an added site installed a manifest that `push` had refused

**Found by** an independent test of the operator's tools. The manifest also removed four of seven acceptors, so the walk needed a recovery.

**Cause.** Since an [earlier fix](manifest-after-neighbor-change.md), a refused connection carries the newer manifest. A member also took it
from a site that it did not know, and that had only read it from `manifest_file`. Release 0.4.0 did not.

**Fix.** The hello names the highest serial that the sender knows to have reached the consortium: that of its newest committed record, or of its
manifest once it has caught up. A site takes a manifest from an unknown site or key only if that serial covers the offered manifest.
A first fix compared it with the receiver's serial, so in a second independent test a member that had missed a push still took the refused one.
That fix also stranded a site behind a new key before the first commit, so reaching a genesis acceptor under its first key counts too.
Refusing all unknown senders would strand a site whose neighbors were all replaced by new sites.

**Cost.** One integer in each hello. A site whose only neighbors are unknown to it, and have none of this evidence, needs a `push` at its own node.

**Test.** `test_unknown_site_or_key_delivers_only_a_pushed_manifest` in `tests/overlay/test_manifest_exchange.py`, and `tests/node/test_pushed_serial.py`.
