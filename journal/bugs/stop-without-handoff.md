# SIGTERM did not always hand the token on

**Found by** independent tests of rolling restarts. Outside the training hours, and when a diff took over 6 s, a
restart regenerated the token. When all training hours ended together, the last holder had two updates in one round.

**Cause.** A turn could end only in a site that was ready to train. Without one, a stopping holder had no receiver, and
an update left its author's turn open. The stop also had one timeout of 6 s, whatever was under way.

**Fix.** Without a trainable site, an update ends the round and its author keeps the token. A stopping holder passes it to
a site that can write, by preference an acceptor. A node waits up to 100 s, or ten transfers of the weights if longer, while its record awaits a commit that the
others can complete, or while weights of the token are in its send queue. A node with no successor still stops after 7 s.

A holder with lookahead also replaced a dropped early visit without asking whether it might still train. It now skips.

**Cost.** A stop on slow links takes as long as the handoff. A first fix stopped after 100 s at any link rate, to fit the
120 s of the systemd unit. The unit now allows 30 minutes; with no limit, a hung node would block a shutdown.

**Tests:** `tests/simulator/test_turn_endings.py`, `tests/node/test_drain.py`.
