# Link scheduling: pace in the process, and fragment

## Problem

A handoff's diff competes with prefetch, replication and publication for one uplink. Bytes in a
kernel or router queue cannot be reordered. At 20 Mb/s, one 256 KB chunk written ahead of a vote
delays it by 102 ms (computed), a fifth of a 500 ms visit.

## Options

Only the last was built and measured. The others were rejected on paper.

| Option | Why not |
|---|---|
| Separate control and bulk connections | Both still share the uplink's queue, and handshakes and heartbeats double. |
| Priority per link, with socket backpressure only | TCP fills the bottleneck's queue before it pushes back, and links do not know of each other. It remains the fallback for undeclared rates. |
| Pacing whole frames | The 102 ms remain, unless every chunk is tiny on fast links too. |
| The event loop's TLS transport | It adds a queue of its own and does not expose ciphertext sizes. |
| One scheduler per site that paces fragments, with TLS over memory buffers | Chosen. Figures are in `docs/network.md`. |

## What was learned

- The sender's CPU at low rates is the cost of waking up, not of the scheduler. On this virtual
  machine a bare uvloop task that sleeps 3 ms costs 221 us per iteration, and 306 us with a socket
  write and read; the paced sender costs about 340 us. Longer bursts would save CPU and delay urgent
  frames by the same time, so bursts stay at 3 ms.
- Time lost to a late timer is made up to 10 ms, and only while frames were waiting. With every timer
  8 ms late, the simulated link in `tests/overlay/test_pacing.py` still finishes within 6% of the
  ideal time.
- The first tie-break treated a dial as newer if the dialer had established more connections than at
  its last hello. With both ends dialing at once, 7 of 12 links flapped: the dialer had established
  the winning connection while its own dial was still in the TLS handshake. The hello now also says
  whether the sender's link is up.
- The previous key of a rotating site is not accepted. The manifest does not say whether a rotation
  follows a compromise, so a grace period would be unsafe exactly when it matters.
