# An empty site adopted a certificate that it could never leave

**Found by** an independent test of the operator's tools.

**Symptom.** One site had been absent for longer than the ledger's retention. A neighbor that started with an empty state
directory then never caught up, and its status advised emptying it again.

**Cause.** An empty site adopted the first certificate that a neighbor sent. From the stale site's slot, no row could show
that the walk continues its history. The same held for a site at the root of a recovery.

**Fix.** Such a site adopts only the newest certificate of its neighbors, once all have sent their status, the sender is
caught up, and a majority is reachable. The last condition is needed because an isolated site still considers itself caught up.
Until then the site does not count as caught up. The simulator showed that its neighbors in a minority then listed it as required, so it
advertises that it is only catching up.

A change of the record's size then made the test fail: when the partition ended, the stale site's links could come up first.
It relayed the majority's advertisements before it found itself behind. A site that saw a certificate while it lacked a
majority now waits 2 s more.

A stale holder that resumed from a suspension could still teach its certificate, in a proposal, a commit or a request for votes.
A site without a history now ignores those until it has caught up. It could not have answered them anyway.

**Rejected.** Letting the site drop a history that it has only copied. It would have to tell the copied rows and versions from its own, across restarts.

**Cost.** An empty site in a minority no longer catches up from a neighbor, so it answers no read with `min_step` there.

**Tests.** `test_empty_site_*` in `tests/engine/test_stale_and_revoked_sites.py`.
