# `push` counted acceptors that could not vote

**Found by** an independent test of the operator's tools, as a lead. It was reproduced with real nodes.
An independent test of the fixes found the same for a failed disk.

**Symptom.** Two of seven acceptors rebooted, and a push removed two others during the same visit. It exited 0, and the walk needed a recovery.

**Cause.** `check_push_safety` counted every reachable acceptor. A rebooted or restored one votes only once a record names its new voter id,
and one whose disk takes no writes does not vote either.

**Fix.** `GET /admin/sites` reports `can_vote`, and only such acceptors count toward the quorum, for removals, new keys and disconnected sites.
Losing an acceptor that cannot vote costs nothing, so a site with a failed disk can still be removed. A recovery replaces the committee,
so its manifests are checked as before. So is a push [during a manifest conflict](reconciled-push-waited-for-a-commit.md).

**Cost.** After a reboot, such a push is refused for up to one visit. A node of release 0.4.0 lacks the field, so a push there counts as before.

**Tests.** `tests/admin/test_nonvoting_acceptors.py`.
