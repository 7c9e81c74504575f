# A receiver that had missed its token never logged `saved`

**Found** by runs of 600 real nodes under churn, where about one committed update in 4,000 had no `saved` from its running receiver, and by an expected failure in the simulator. No update was lost.

**Cause.** Only taking the token started a save. In three simulated runs with a pause, cut or kill every 1.5 s, all three such updates of 935 preceded an election, and their receivers
had never got the record. The one case in a later run of 600 real nodes also preceded an election, and its receiver lost a link and never used that token.

Reading found a second cause. A receiver whose diff no site can deliver downloads later weights, after a wait that spreads the downloads of all receivers who lack keepers.
That wait grows with each further update. Among 600 sites it outgrew the 4,096 slots after which a save is dropped, although only one receiver was waiting.

**Fix.** After an election, each acceptor sends the last update that it knew to that update's receiver, whenever that process becomes reachable. The receiver starts a save if the record is committed
and it has not acknowledged it, and stores the diff or later weights. Downloads are spread only while keepers are missing.

Finding such records in the ledger was rejected: a row lacks the walk state, from which the event takes its round.

**Tests.** `tests/simulator/test_stalled_receiver.py`, and the trace `save_of_a_missed_token.txt`.
On ten real nodes, two of them of release 0.6.0, 14 pauses of 9 s left none of 1,067 updates without `saved`, and none with two. With 0.6.0 alone, which also has [the earlier causes](committed-updates-without-saved.md), 12 had none.

**Cost.** Seven small messages for each election, which release 0.6.0 ignores. Without lookahead, or once the diff is deleted, the receiver downloads the weights once.
A receiver that returns after 4,096 slots or nine elections still logs nothing.
