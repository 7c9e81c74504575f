# A rebooted acceptor was ready before it could vote

**Found by** an independent test of the operator's tools. Four acceptors were rebooted or restored in turn, each after the last one's `/readyz`
returned 200, as the guide says. The walk then waited for an absent member, or needed a recovery.

**Cause.** A reboot or restore gives a site a new voter id, which enters the committee only with the holder's next record. All four fitted into one visit.

**Fix.** `/readyz` returns 503 while the committed acceptors name the site under another voter id. The runbook's restore waits for it too.

**Cost.** Such a site is ready up to one visit later. It answers queries meanwhile. Restarts that keep the voter id are unaffected.

**Test.** `test_acceptor_is_ready_only_under_the_voter_id_in_its_committee` in `tests/serving/test_access.py`.
