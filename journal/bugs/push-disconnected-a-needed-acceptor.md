# A push disconnected an acceptor that the quorum needed

**Found by** an independent test of the core. With one of five sites stopped, `unlink` left another without a running neighbor.
`push` exited 0, and the walk paused.

**Cause.** The allowance for replacing one key without a spare acceptor also applied to a disconnected site.

**Fix.** A push that disconnects a site may lose only the spare acceptors.

**Cost.** Such a push needs another link or `--force`.

**Test.** `test_push_refuses_to_disconnect_one_site_without_a_spare_acceptor` in `tests/admin/test_distribution.py`.
