# The access log

## Problem

The model is trained on patient notes, and 0.5.0 could not say who had queried or downloaded it. Its metrics
count requests by route. Every key that could query could also take the weights, and no key expired.

## When a record is written

| Option | Result |
|---|---|
| A line in the node's log, after the response | The journal's rate limit drops lines under load, and a crash loses the requests that were running |
| A buffer that is flushed every second | No latency, but an answer can be out with no record |
| SQLite | Queries and deletion for free, but no collector tails it, and the file does not shrink |
| **Append and fsync before anything leaves, one fsync for all waiting requests** | Chosen |

A plain answer knows its token counts before it is sent, so it has one line. A stream cannot, and has two.
If the disk refuses the line, the query is refused: an auditor must be able to read absence as absence. The
operator's reads are exempt, because a recovery needs them on machines in a bad state.

One bounded log would let anyone without a key erase it with refusals, in about an hour at the API's CPU share.
So each category rotates separately. `RotatingFileHandler` was no help: it swallows errors and has no fsync.

## Cost

Measured on three nodes that share three cores, built-in model, one token a query, old and new in turn.

| | 0.6.0 before the log | With it |
|---|---|---|
| One client, median latency | 10.3, 7.2, 7.3 ms | 10.3, 9.3, 9.7 ms |
| 32 clients, answers a second | 210, 233, 226 | 207, 220, 176 |

A node was killed twice under 32 clients. They had 367 and 360 answers, and the log had 367 and 361.

## Naming a local user

Without keys the identity is the socket's owner. The first version read `/proc/net/tcp`, as the role check did.
A client that connects for each query then took 14.7 to 19.7 ms instead of 8.6 to 9.9, and the table grows with the
machine's sockets. A `sock_diag` lookup takes 0.02 ms against 2.5 to 6.7 ms with 200 sockets. The table stays as the
fallback for kernels without it, and the result is kept for the connection.

## Downloads

An exported adapter answers without the log, and allows attacks that the API does not. Existing analyst keys
therefore lose the download until the operator grants it. Operators keep it.

## What a full log deletes

Separate categories kept a client without a key from erasing queries, but one analyst could still erase all others' with 1.7 million of their own.

| Option | Result |
|---|---|
| Refuse queries instead of deleting young records | One key could stop the API for everyone |
| A series of files for each identity | No bound on the files under single sign-on, and one fsync for each identity |
| Always delete from the largest identity | Fairest, but each rotation would read all 512 MB in the node's process |
| **Merge the two oldest files, with max-min fair shares of one file** | Chosen. With one identity it equals the deletion |

A merge of two files of 32 MB and 112,000 records each took 0.6 s, once for every 112,000 queries. Requests wait for it. It protects a sixteenth of the
space, so a flood still removes a busy analyst's older records. No bounded log can keep them all.
