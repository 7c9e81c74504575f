# A site whose neighbors changed never got the manifest

**Found by** an independent test of membership changes. A manifest above 64 KiB did not reach a running
site whose links it closed, and a site that was stopped while all its neighbors changed stayed without links.

**Cause.** Manifests traveled only on links, and a link needs both ends' manifests to admit it. The one
chance was the moment before the links closed, in which only the first fragment left.

**Fix.** Each hello has the sender's manifest serial, and its refusal if any. On a refused connection
the end with the higher serial sends its manifest, whichever end dialed. Flushing a link before closing
it was rejected: it would not help a stopped site, and would keep a revoked site's link open for longer.

**Cost.** A removed site can fetch later manifests until its certificate expires, unless it was revoked
first. The transfer is outside the links' pacing: it takes up to half of the uplink, at most once in 10 s per peer.

**Test.** `tests/overlay/test_manifest_exchange.py`.
