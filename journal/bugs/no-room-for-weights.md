# A site without room for weights caused endless elections

**Found by** an independent test of disk faults.

**Symptom.** One of three sites could write its database but no weights. The token was regenerated
every few seconds, and the uncommitted chain grew by a record each time.

**Cause.** The site promised ballots in which it could not vote, because only database errors kept
it from answering. Its error also expired after 10 s without any successful write.

**Fix.** A failed write of weights stops promises too, and ends only when a write succeeds; a probe
file tests that. Whatever the cause, the holder's timeout doubles with each uncommitted election after the eighth.

**Cost.** A repaired disk is noticed up to 7 s later.

**Test.** `test_required_acceptor_without_room_for_weights_causes_no_elections`.
