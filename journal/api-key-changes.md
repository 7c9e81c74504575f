# Keys that change while a node runs, and who is an operator without keys

## Problem

0.5.0 read `api.keys` once, so a removed operator key worked until the next restart. Without keys, every local
user could read the ledger, start a local evaluation and upload weights. With keys on a public address and no
TLS, the node only logged a warning.

## When to read the keys

| Option | Result |
|---|---|
| SIGHUP or a `reload` command | A step that can be forgotten, as the restart was |
| A timer | The check runs in a thread, because the disk may hang. That is one thread a second on every idle node |
| inotify | Needs a watch on the directory too, for editors and mounted secrets that replace the file |
| **At a request, if the last check is a second old** | No idle cost, and no request is judged by older keys. It reuses the class that reloads TLS files |

None was timed; they differ in behavior. A file that does not parse could keep the old keys, as a broken
certificate does. But the likeliest broken edit is the removal itself, so the node answers 503. Only `site_id` and `api.keys`
are decoded, so that a wrong value elsewhere stops nobody. Removing the last key must not open the API.

## The user behind a loopback connection

| Option | Result |
|---|---|
| A token in the state directory | `push`, `recover` and the dashboard know only a URL |
| A Unix socket with `SO_PEERCRED` | A second listener, which no browser or stock client can use |
| `sock_diag` over netlink | One lookup, but needs a kernel module that some sandboxes lack |
| **`/proc/net/tcp`** | Everywhere. It is linear in the machine's sockets, so it runs in a thread, and only where the role matters |

The kernel lists a socket whose process has closed it with user id 0. A client that sends a request and closes at once
would count as root, so a row needs an inode.
