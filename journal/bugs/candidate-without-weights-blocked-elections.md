# One acceptor that could not receive weights stopped the walk

**Found by** an independent test of links. The first acceptor's connections broke before a transfer of weights completed, while small
messages passed. Seven healthy sites saved nothing for 100 s, and `status` showed no pause.

**Cause.** That acceptor always stood first. Its requests for promises counted as heartbeats, its backoff was shorter than the timeout
for silence, and restarted transfers counted as progress. After a blackout, no other site could lead the resumption at all.

**Fix.** A candidate's fetch has a deadline, which doubles whenever it gives way. If it fails twice although a site reports the
weights, the candidate stays silent until the others suspect it, and stands last for ten minutes. While a resumption stalls, the other
acceptors that have weights try in turn.

That alone left two regenerations in every round, because the site still got the token and resigned: 67 saves in 200 simulated seconds.
Missing weights now count as a failed visit if a quorum has them.

A second test showed the same stall for an acceptor that cannot send its own update. If an election that it has won does not commit
that update, it now stands last too, and the visit counts as failed. A holder whose update is discarded no longer keeps its turn,
which had doubled the stall to 40 s.

Giving way after the first partial transfer was tried. Damaged files arrive too, so it delayed the report that the weights are lost.

**Cost.** None for healthy sites. The first election beside such an acceptor still takes about 20 s, or 80 s if bytes keep arriving.

**Tests.** `tests/engine/test_failing_candidate.py`.
