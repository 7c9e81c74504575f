# A push at a node that was cut off removed the quorum

**Found by** an independent test of membership changes. Without `--force`, two of five running sites were
removed, and the walk needed `recover`.

**Cause.** The check counted only removed sites that the node reached. A node whose only neighbor was
restarting reached none, and took that as proof that they were down.

**Fix.** A node that reaches no majority of members or no quorum of acceptors cannot judge a removal,
so `push` refuses it there.

**Cost.** Removing sites before a recovery with too few survivors now takes `push --force`.

**Test.** `tests/admin/test_change_validation.py::test_node_that_is_cut_off_cannot_judge_a_removal`.
