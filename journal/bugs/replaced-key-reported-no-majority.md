# A node with a replaced key reported a missing majority

**Found by** an independent test of the operator's tools, as a lead.

**Symptom.** After `renew --request` and a push, a node that still ran with its old key asked for sites that were running.

**Cause.** The status knew only [revocations](revoked-site-reported-a-valid-certificate.md), but neighbors refuse a replaced key too.

**Fix.** The status names a replacement that the node's manifest lists, or that a neighbor's refusal reports, with the `pause_cause` `revoked`.
A key that the neighbor does not know yet is no such case. The advice names the last pushed manifest: in a second independent test,
"the newest" made a site spread one that `push` had refused.

**Cost.** An optional field in the refusal.

**Test.** `test_node_that_a_push_disconnects_reports_the_cause` in `tests/admin/test_live_operations.py`.
