# Checking release 0.6.0

These checks were made by a model that wrote none of the engine.

## Order of fsyncs

The simulator checks that the engine waits for its writes, on a simulated disk. It cannot show that the real store syncs what the engine assumes.

| Option | Why not, or why |
|---|---|
| Require any fsync between a proposal's arrival and the vote | A node syncs many times a second, so an unrelated fsync would hide a missing one |
| Cut a machine's power | Each cut tests one moment |
| Decrypt the socket writes with logged TLS keys | It needs a TLS decoder in the check, and a message is queued before that write |
| **Replay strace's output on a model of a disk** | Chosen. It tests the moment of every promise, by content |

`benchmarks.faults.fsync_check` gives a file's data to the model at the file's fsync, and its name at the directory's. After each, SQLite opens the surviving database.
The node copies each message to `/dev/null` when it encodes it, which is before the socket gets it. strace delays each fsync by 5 ms.

Not covered: the budget file, which workers write, and the contents of weight files beyond their being synced whole. Files count as synced at a process's start.
A caller's reply to its own round never becomes a message, so it is checked only as part of the quorum.
