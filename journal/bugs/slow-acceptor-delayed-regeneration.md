# A regeneration waited for the slowest acceptor's download

**Found by** an independent test of slow links. After a holder's crash, the next save took 85 s instead of 1.4 s.

**Cause.** The oldest acceptor stands first. One on a slow link gets no diffs, and downloaded the weights while four others had them.

**Fix.** An acceptor without the weights of its newest certificate, or later ones, stands after all others.

**Cost.** If the first acceptor is merely behind, the second stands 0.8 s later. After a blackout, the others still wait 20 s or more.

**Test.** `test_acceptor_without_weights_does_not_delay_a_regeneration` in `tests/engine/test_failing_candidate.py`.
