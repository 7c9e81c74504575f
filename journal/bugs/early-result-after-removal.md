# An early result was delivered after `data remove`

**Found.** A review of the journal. The documents allowed it for three visit deadlines.

**Cause.** Nothing told the node of a removal while the result waited for the token.

**Fix.** A thread polls the withdrawal lists every 0.1 s while a result can wait. A change drops the result,
and the site trains again.

**Cost.** The dropped visit stays charged.

**Test.** `tests/node/test_removal_monitor.py`.
