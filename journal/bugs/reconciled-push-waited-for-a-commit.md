# `push` refused the reconciled manifest after a reboot during the conflict

**Found by** an independent test of the operator's tools. One of five sites rebooted during a manifest conflict. The reconciled manifest removed
another, and `push` refused it until the rebooted site's `/readyz` returned 200, which never happened.

**Cause.** `check_push_safety` [counted only acceptors that can vote](push-counted-rebooted-acceptors.md). A rebooted one votes only after a
commit, and nothing commits until the push ends the conflict.

**Fix.** During a manifest conflict, every reachable acceptor counts, as during a recovery. The other checks still apply.

**Cost.** If many acceptors rebooted during the conflict, the walk can then wait for every member or need a recovery, and `push` does not warn of it.

**Test.** `test_push_that_ends_a_manifest_conflict_does_not_wait_for_rebooted_acceptors`.
