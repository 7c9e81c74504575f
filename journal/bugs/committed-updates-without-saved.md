# A running receiver gave up its `saved` after a stall or an election

**Found** by a run of 600 real nodes with 32 faults, in which 504 of 10,833 committed updates got no `saved`, and by counts in the [simulator](../simulator.md).
How many of the 504 had these two causes is not known. No update was lost.

**Cause.** Two rules were older than the witness rounds. A process that had just been suspended took the token without expecting a save, and every
receiver dropped its pending saves when a later epoch was witnessed. Both kept a fenced process from acknowledging a displaced update.
A witnessed descendant now rules that out by itself. Under lookahead, the second rule dropped all updates since the last round at each regeneration.

**Fix.** A token always starts a pending save, which only waits out the second after a suspension. A later epoch drops it only if the witnessed record
does not descend from it. After a replacement of the committee, the save needs keepers again.

**Tests.** `tests/simulator/test_stalled_receiver.py`. The trace `save_of_a_displaced_update.txt` still shows that a displaced update gets none.

**Cost.** A `saved` event of one epoch can follow one of the next. Its update is in the ledger before the regeneration.
