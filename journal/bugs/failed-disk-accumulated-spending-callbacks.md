# A site with a failed disk kept a callback for each privacy cost

**Found by** an independent reading of the engine. Memory grew with each neighbor's charge until the disk worked again.

**Cause.** The writer keeps each distinct callback until a write succeeds, and `SpendingTable` created one for each change.

**Fix.** All changes share one function. It costs nothing.

**Test.** `test_costs_share_one_callback_while_the_disk_has_failed` in `tests/engine/test_private_disk_faults.py`.
