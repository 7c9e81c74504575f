# A push took away the majority

**Found by** an independent test of the core under load. Five sites were added to five running ones and
pushed before they had started. `push` exited 0, the walk stopped, and reads were refused.

**Cause.** `push` compared a change only with the acceptors' quorum, but a new member counts toward the
majority at once.

**Fix.** Without `--force`, `push` refuses a manifest under which the connected sites are no longer a majority.

**Cost.** A consortium that doubles must do so in more than one push.

**Test.** `tests/admin/test_change_validation.py::test_push_keeps_a_majority_of_members_connected`.
