# `cluster up` hung on a paused cluster

**Found by** an independent test of the operator's tools. After five minutes the command killed the nodes.

**Cause.** It waited for a visit, which a pause that needs an operator never brings.

**Fix.** It also returns once every node answers and one reports such a pause, and prints the reason.

**Cost.** None.

**Test.** `tests/cluster/test_commands.py::test_paused_cluster_starts`.
