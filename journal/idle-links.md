# TCP slow start on idle links

## Problem

A link between two sites carries a diff once in a round, and only heartbeats in between. By default
Linux shrinks the congestion window of an idle connection to ten segments. The testbed's shaper has
no congestion window, so no scenario could show the cost.

## Measurements

`benchmarks/handoff/idle_link.py` between two virtual machines, with 1,448-byte segments, a round trip of
16.6 ms and no rate cap. The link is idle for 12 s, with a heartbeat every 0.7 s. Times are in ms
and include one round trip.

| diff | algorithm | new connection | back to back | after idle, three times |
|---|---|---|---|---|
| 140 kB | CUBIC | 64 | 17 | 63, 65, 66 |
| 140 kB | BBR | 70 | 21 | 21, 21, 21 |
| 456 kB | CUBIC | 133 | 22 | 102, 98, 102 |
| 456 kB | BBR | 104 | 23 | 22, 22, 24 |

Under CUBIC, the default of most distributions, slow start would cost more than all the rest of a
private handoff. Heartbeats do not prevent it.

## Options

- **`net.ipv4.tcp_slow_start_after_idle = 0`** is a setting of the whole host, which a node cannot
  change. `parallax doctor` accepts it as the alternative.
- **Padding sent just before a handoff** would open the window under any algorithm, but costs the
  size of a diff on every link of the multicast tree. It was not built.
- **BBR on the node's own sockets** keeps its rate estimate while idle, and needs no privilege once
  the kernel has loaded it. The systemd unit loads it.

## Choice

BBR where the kernel allows it, and a warning from `doctor` where neither remedy is in place. The
first transfer on a new connection still pays slow start once.
