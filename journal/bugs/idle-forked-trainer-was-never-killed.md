# A forked trainer that hung while idle was never killed

**Found by** a test that suspended a trainer between its last visit and its release. The process kept its memory for good.
A trainer that hung a moment later, at the fork server, could also be handed to the next node, whose visit then ran into its deadline.

**Cause.** The node sent `Release` and forgot the process. The fork server only closed its connection to an idle trainer, which a hung one never reads.

**Fix.** Someone watches the process at all times, and the evidence of progress is that it closes a socket. The trainer now registers with the server before it
closes the node's connection. The node kills it if that connection is open 2 s after the release. The server kills it at the end of its idle time,
or if it has not taken a node's connection within 10 s. Both test the socket just before the signal, because a trainer that has moved on may serve another node.

**Cost.** Two descriptors for 2 s after each release. A released trainer that gets no CPU time for 2 s is not reused.

**Test.** `tests/workers/test_idle_suspension.py`.
