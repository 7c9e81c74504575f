# The authority counted a revoked site as a working one

**Found by** an independent test of the operator's tools. `unlink` left a site with only a revoked
neighbor, a second `revoke` paused the walk without a word, and a `push` at a revoked site's node exited 0 and reached nobody.

**Cause.** The checks knew only members and removed sites.

**Fix.** A change of links that leaves only paths through revoked sites is refused, and so is a push at a
node that the others refuse. A revocation that cuts off a site or pauses the walk says so, and is still
signed: a stolen key must be locked out even at that price, and a new key ends the pause.

**Cost.** None.

**Tests.** The two tests of revoked sites in `tests/admin/test_change_validation.py`.
