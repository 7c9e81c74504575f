# Fixed retry timers multiplied the load on starved acceptors

**Found** in the simulator, with [a cost of CPU time](../simulated-cpu-time.md): with a tenth of a core at each of 120 sites, the walk fell from 50 updates a second to 0.07,
and the acceptors spent 80 to 90% of their time on frames.

**Cause.** Requests whose replies were only late were repeated on fixed timers. A read asked all seven acceptors every 0.25 s for 6 s. Every author since the last
certificate repeated its record to the whole log each second, and each repeat drew votes and a certificate in reply. Each diff was sent about five times.

**Fix.** Rounds of reads back off to 2.25 s while no quorum replies and no link changes. Under lookahead, an author repeats its record to the log only after 2.5 times
the known delay of commits, or when a site is lost. It still repeats it to the receiver each second, and the holder's heartbeat is unchanged.
A staged diff waits eight times as long for its receipts while no link has changed.

**A regression of that fix,** found by an independent test on 14 real nodes: after a pause of four acceptors, some healthy sites staged every later diff 8 s late. A lost copy counted as an owed
receipt, and each later receipt removed only the oldest debt, so the debts never ran out. With two of them the first copy is withheld until the timeout, which had become eight times as long.
A receipt now settles its own diff and all earlier ones, and a withheld copy waits only for the short timeout.

**Tests.** `tests/engine/test_retries_under_load.py`. [Ending an overload](../ending-an-overload.md) has the rates.

**Cost.** If frames are lost while every link stays up, a read's second retry comes after 1 s instead of 0.5 s, and its third after 3.25 s. A diff that is lost
in that way, as in a full send queue, is sent again after 9 s instead of 1.2 s, unless an acceptor asks for it first.
