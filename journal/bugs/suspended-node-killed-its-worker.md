# A suspended node killed its healthy worker

**Found by** an independent test of the core, as a lead, and reproduced on four real private nodes at depth 2 with a deadline of 6 s.
In both of two suspensions of 10 s, the node killed its worker on waking, and the charged visit was lost.

**Cause.** The deadline's timer counted the suspension, and fired before the node had read the result that was waiting in its socket.

**Fix.** The node checks the deadline every second, and does not count a check that is over a second late. At least one second follows such a check. The same run now proposes the update after both suspensions.

**Cost.** One wakeup a second during a visit. A hung worker is killed later by the length of any suspension.

**Limit.** The token does not wait for a suspended site. So the visit is still lost if it held the token without lookahead, or has no result in a turn that comes 30 s after its deadline.

**Test.** `tests/workers/test_suspended_node.py`.
