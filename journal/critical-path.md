# What is on the critical path of a handoff

## Problem

The walk is sequential, so every millisecond between two visits is lost. On `consortium.json` a
visit averages 609 ms, and sending the float32 adapter would take 2.5 s on average.

The bound for this design is one transfer of the diff plus the path's delay: 60 ms + 14 ms per
handoff with 456 kB diffs on the routes that the sweep takes, or 89% of the ceiling.

## Each mechanism by itself

Prefetch, pipelining and compact diffs were designed in from the first commit, because each shapes
the protocol. So they are measured by switching one off with `parallax bench --walk`.

`consortium.json`, 100 s, one run each, on a host that other jobs kept busy:

| Setting | Share of the ceiling | Mean overhead |
|---|---|---|
| Default | 80.0% | 150 ms |
| `max_slots_in_flight=1`: train only after the parent commits | 65.5% | 278 ms |
| `max_prefetch_depth=0`: the receiver fetches a snapshot | 48.5% | 611 ms |

`consortium-tiny.json`, 30 s, three runs each at commit `0a4ad16`, on an idle machine. The default's
row is from 60 s runs of `6e666af`.

| Setting | Share of the ceiling, % | Mean overhead, ms |
|---|---|---|
| Default | 68.4, 68.9, 69.0 | 22 |
| `max_slots_in_flight=1` | 31.9, 32.9, 31.2 | 104 to 108 |
| `max_prefetch_depth=0` | 44.4, 42.9, 42.5 | 65 |
| `placement=route` | 71.1, 69.6, 70.4 | 21 |

`route` is slightly faster here, and rarely survives a regional outage
([acceptor-placement.md](acceptor-placement.md)).

Diff size is in [update-rounding.md](update-rounding.md), and the route in
[sweep-route.md](sweep-route.md). One multicast copy per link and the priority scheduler have no
switch, and their gains on these scenarios were not isolated.

## Where the rest goes

From the node logs of a 900 s run of `consortium.json` on a busy host:

| Part | Median | Mean |
|---|---|---|
| Transfer at the slower uplink | 37 ms | 60 ms |
| Path delay of the header | 9 ms | 14 ms |
| Receiver: relays, TLS, decode and hash, beyond the transfer | 22 ms | 27 ms |
| Sender: worker round trip, hash and encode | 26 ms | 34 ms |
| Proposal to save, off the critical path | 212 ms | 249 ms |

On an idle core the codec takes about 5 ms in each direction, and the hash 1.5 ms of that.

## Tried without a gain

- **Threads in the codec.** Chunks are independent and NumPy releases the GIL. With three threads
  per call, encoding 4 million weights took 10.5 to 17 ms instead of 4.3 to 5.2 ms, and decoding 7
  to 15 ms instead of 4 to 4.7 ms, on a busy host. Each new thread builds its own zstd contexts. A
  standing pool was not tried: the whole codec costs under 1.5% of the headline.
- **Smaller diffs did not raise the headline.** Going from 1.3 to 0.9 bits per parameter should have
  saved about 25 ms a handoff. The region limit fell from 12 to 6 visits at the same time, to stop
  forgetting, and raised hops per update from 1.26 to 1.50. Together they changed nothing: 81.1% before and
  after ([baseline.md](baseline.md)). On `consortium-tiny.json`, where delay dominates, the pair cost
  1.5 points.

## Not done

- Encoding during the padding of a benchmark visit would hide the sender's time, but only because
  the padding is idle. A real GPU visit has no result before its end.
- Sending a visit's first steps while its last ones train would hide part of the transfer, but
  needs a rounding per part, and so more bits in all.
- Streaming encoded chunks into the link, and decoding them on arrival, could save about 8 ms.
- A read without `min_step` moves each acceptor's whole accepted chain. A summary would do, but the
  present rule is the one that is model-checked.

## Measuring on a shared host

With other jobs on the machine, the same scenario gave 53% with ordinary scheduling and 84.5% once
the cluster's scheduling group had priority, at 95% to 99% host CPU in both. Training overran its
visit by 242 ms in the first run. `nice` alone changed nothing, because the kernel schedules
sessions as groups. Every figure therefore carries its host CPU.
