# `push` counted members at a node that it had disconnected

**Found by** an independent test of the operator's tools, as a lead.

**Symptom.** A push at the site that the manifest removes printed "0 of 7 members have stored" and exited 0, although the members had it.

**Cause.** The node passes the manifest on and loses its links, so it never hears the result. The same holds if its key is revoked or replaced.

**Fix.** `push` says that this node cannot tell, exits 1, and asks for a push at another node.

**Cost.** Such a push no longer exits 0.

**Test.** `test_node_that_a_push_disconnects_reports_the_cause` in `tests/admin/test_live_operations.py`.
