# An acceptor that could not catch up blocked the resumption

**Found by** an independent test of the operator's tools.

**Symptom.** One of five sites had been absent for longer than the ledger's retention. After a blackout all five ran, and the status
said that this one "must answer". Its own status advised an empty state directory, which makes the walk need a recovery.

**Cause.** The blackout rule waited until every acceptor could promise, because one that does not might later vote in an earlier
ballot. A site that cannot catch up never can.

**Fix.** Such an acceptor must still report, so a newer save on its disk is not passed. It need not promise if it has rebooted and its
report shows no ballot above the newest certificate's. Its new voter id votes only in a resumption, and no resumption that names it has
proposed, because that takes the promise of every participant. It keeps its state.
A site now advertises that it lacks the rows, and the sites that wait for it name that cause and the action that ends the pause.

**Rejected.** Passing a stale acceptor that has not rebooted. Its voter id is in the committee, so a late vote could complete a quorum
with votes that restored disk images have forgotten.

**Cost.** One field in the advertisement. If the others reboot and the stale acceptor does not, an operator must reboot it, or run `parallax recover`.

**Tests.** `tests/engine/test_stale_and_revoked_sites.py`, which also carries out each advice.
