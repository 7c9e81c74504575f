# A start of all sites on a saturated machine

## Problem

With 600 nodes on ten busy cores, handshakes timed out for four minutes after a restart of all sites. An idle
machine took 13 s. Either the nodes or the testbed's proxies could cause that.

## Cause

300 nodes on three cores, sampled by a profiler, had not started their walk after 280 s. Of 842 CPU seconds,
259 went into TLS handshakes and 37 into the proxies. The nodes kept the overload going:

- A dialer gave up after 2.5 s, also when the peer had accepted the connection and was only slow. It discarded
  the work of both ends and dialed again. About 10,000 handshakes timed out, for 797 links.
- Every change of a link made each site search the whole graph for reachability (42 s), and again for its path
  to each acceptor that asked for a lease (53 s).
- Acceptors repeated unanswered lease requests twice a second: 138 MB of grants.

The proxies made it worse. One process carries hundreds of links with the CPU share of one node, so it delayed
heartbeats until links timed out, which no network does.

## Changes

The short timeout now covers only the TCP connection, and the handshake gets 30 s. A new link extends the set of
reachable sites, and only a lost one causes a full search. A path for control messages is kept for 15 s while
its links are up. Lease requests back off to 3 s. Run as root, the proxies raise their priority.

300 nodes on four cores, with a kill of all sites 10 s into the walk. Each row is one run on its own virtual
machine, and their speeds differ. The idle nodes alone need about three of the cores.

| nodes | proxies | handshake timeouts | link timeouts | first start | stall after the kill |
|---|---|---|---|---|---|
| before | normal | 3,400 | 435 | 105 s | 56 s |
| before | normal | 4,718 | 644 | 151 s | 54 s |
| after, but 2.5 s for every handshake | normal | 6,715 | 1 | none in 300 s | |
| after | normal | 0 | 871 | 120 s | 36 s |
| after | raised priority | 0 | about 40 | about 80 s | about 110 s |
| after | raised priority | 0 | 24 | 82 s | 86 s |
| after | raised priority | 0 | 40 | 119 s | about 100 s |

On three cores, the longer timeout alone started the walk after 120 s, and the proxies' priority alone after
about 210 s.

The timeouts are gone, but a start on so few cores remains slow, and with faster proxies the restart was slower
than before: the nodes that already run take the CPU from those that are starting, the last of which came up
after 60 s. The priority was kept because false link timeouts distort every other figure of a busy run.
Sites on their own machines share no CPU, so for them only the first three causes apply.

## Cost

A device that accepts TCP connections and silently discards their data now delays a link's return by up to 30 s
instead of 2.5 s, unless the neighbor can dial too.
