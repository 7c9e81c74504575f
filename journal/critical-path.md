# What is on the critical path of a handoff

The sections up to "With everything counted" describe release 0.2.0.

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

## With everything counted

The figures above had no privacy, and a visit's padding hid its loading and rounding. The padding now
holds only the forward, backward and optimizer passes.

The starting point is 0.2.0 (`3d5fc98`) with [a patch](critical-path-start.patch) that changes only the
benchmark. It times the passes with the same class, gives `private` scenarios 0.2.0's default private
settings with one note of 32 tokens per step, and reports the diff size. Its fork server and its
preparation fill the accountant's caches, as a long-lived worker would have them. It reached 31% to
33% on `consortium-private.json`, far below the 72% that had been estimated: each of four steps drew
noise for 4 million weights on the CPU. A GPU would do part of that faster, so this start flatters
the gain. Without privacy it reached 66% on `consortium-tiny.json`, and 10 and 60 ms on loopback.

### Roofline

| scenario | mean visit | transfer and delay on the route | share that leaves | measured overhead |
|---|---|---|---|---|
| `consortium-private` | 609 ms | 29 ms | 95.5% | 50 ms |
| `consortium` | 609 ms | 62 ms | 90.8% | 91 ms |
| `consortium-tiny` | 50 ms | 12 ms | 80.5% | 21 ms |

### Each change

Handoffs were traced by timing about 30 functions in the four processes involved. A process that has
just woken runs Python three to five times slower than a warm loop, so only cold times are given.

| change | gain | measured by |
|---|---|---|
| Sparse private updates, with noise drawn before the weights arrive | diff 1,080 to 141 kB; most of the 0.9 s | the scenario, together with all others |
| The conversion to int8 truncates, in place of `trunc_`, and no weights are rebuilt | rounding 29-33 ms to 6-7 ms | 4 million weights, alone |
| A longer search for the route | 8 ms at 456 kB, 2 ms at 140 kB | [the route model](sweep-route.md) |
| Segments are sent while the others are rounded, and applied on the event loop instead of threads | 47 to 35 ms on `loopback-16mb`; 111 to 95 ms on 120 shaped sites | one pair of runs each |
| The worker loads the parent one visit early, and then only the changed blocks | none on a CPU: 2.0 ms for a full load, 1.9 to 2.7 ms for a seventh of the blocks | trace; on a GPU it saves the upload, which was not measured |
| A term's last diff is no longer sent twice | one transfer in 64 handoffs | simulator |
| Visits are prepared 3 s ahead, from commits | a private preparation takes 0.5 to 1 s, longer than the previous visit | not isolated |
| A receiver relays to the acceptors after it has started its visit | about 0.3 ms | trace |
| Prefetches and versions as diffs | bytes only | [weight-transfers.md](weight-transfers.md) |
| BBR | 44 ms on real links, none in the testbed | [idle-links.md](idle-links.md) |

### What failed

- **Threads, three times.** Rounding, encoding and decoding were no faster on two or four threads of
  an idle machine. Encoding and decoding as jobs on a thread made a segment wait for the interpreter
  lock. Hashing on a thread while the event loop encodes was expected to save 5 ms; in six pairs of
  runs its mean was between 2 ms lower and 5 ms higher, and it was removed.
- **One message per sparse segment** cost more CPU at both ends than it overlapped. Segments after the
  first now share messages of at least 48 kB.
- **Two leaks came with streaming.** An abandoned copy of a diff kept its base in memory for 30 s, and
  a reference cycle kept two copies of the weights at each former holder. The second showed as 53 MB
  per idle node, and is 25 MB now.
- **A kill could take 1.6 to 2.2 s to repair** (3 of 168 over 1.5 s). In the clearest trace the
  receiver died before it relayed the proposal, so the acceptors kept watching its author. The author
  now repeats a proposal when any site is lost. In the simulator that case fell from 1.5 s to 0.5 s,
  and on real nodes the worst of 370 kills took 1.41 s.

### Where the rest goes

- **A private handoff:** about 4 ms until the first byte leaves, and 5 to 9 ms from the last byte to
  the first pass. On fast links the proposal also waits for the copy and hash of the whole adapter,
  which the sender finishes about 15 ms after its last pass.
- **A spreading version** raises the mean from about 53 ms to 170 ms for 12 s on one busy machine, which
  is more than a point of the headline. The worst cases, 2 s each, were handoffs to 20 Mb/s sites,
  probably receiving the version beside the token's weights: priority applies only at the sender.
  Postponing a version at a site that is about to hold the token is the next thing to try.
- **`consortium-tiny`** would need 3 ms of software per handoff to reach 76%. It has about 7: 2 ms of
  rounding, 3 ms in the sending node and 2 to 3 ms at the receiver, none of it in one large piece.
- **Streaming layers** out of the last backward pass was not built. A private visit cannot use it,
  since clipping needs the whole gradient. It remains the only large gain for `consortium`.

## Release against release

### 0.3.0 against 0.2.0

Commit `d6d9179` alternated with 0.2.0 on an idle 32 vCPU machine. Shares are of a complete round, except
for 0.2.0's private runs of 70 s, whose time went mostly to noise drawn on a CPU.

| | 0.2.0 | `d6d9179` |
|---|---|---|
| `consortium-private` | 31%, 31%, 33% | 91.4%, 92.0%, 92.0% |
| `consortium-tiny` | 65.1%, 66.4%, 65.8% | 69.0%, 69.1%, 68.4% |
| `loopback-1mb`, median handoff | 10.9, 10.3, 9.8 ms | 8.3, 9.0, 7.6 ms |
| `loopback-16mb`, median handoff | 61, 60, 57 ms | 35, 38, 36 ms |

Single runs at about 55% host CPU gave 88.2% on `consortium-private-faults` (`7e9a77f`) and 86.4% on
`consortium` (`b2ce2f2`).

### 0.4.0 against 0.3.0

The route now changes region more often, for the sake of learning. The aims were 90% of the ceiling under
`region_mixing=skewed`, 87% with the faults, and a loss of at most 2 points elsewhere.
These runs predate [the staggered spread](version-spread.md) and the longer first runs for short visits.
[benchmarks.md](../docs/benchmarks.md) has the figures after them.

| scenario and method | 0.3.0 (`a761831`) | 0.4.0 | links per update |
|---|---|---|---|
| `consortium-private`, first 75 s, alternating; 0.4.0 with `skewed` | 91.3%, 90.7%, 91.3% | 89.3%, 90.0%, 90.0% | 1.4, 2.7 |
| `consortium-tiny`, first round, alternating | 69.0%, 68.6%, 68.9% | 66.4%, 67.2%, 66.6% | 1.5, 1.7 |
| the same runs, all 56 s | 69.6%, 69.3%, 69.9% | 67.5%, 68.2%, 67.8% | |
| `consortium`, first round, one run each on the same three machines | 84.3% | 84.3% | 1.8, 2.1 |

- **`skewed` did not reach 90% over a complete round:** 86.5% on three machines, where the default route
  had 90.2%. Its handoffs took 20 ms more, and its visits overran by 10 ms more. The overrun fell in the
  three minutes with a new version, and was 107 ms a visit in the first of them. 0.3.0's private scenario
  was not run on these machines, so the part that is due to them is unknown.
- **The fault runs did not reach 87%:** 79.8% with `skewed`, and 81.8% by default, on an overloaded machine.
  Their overrun accounts for about 4 points. They do not separate the rest of the load's cost from the code's.
- **`consortium-tiny` lost 2.2 points** in the median of its first round, and 1.8 over the whole runs. A mean
  handoff grew from 21.3 to 23.6 ms. The adaptive route starts with runs of 2, which probably explains
  most of it; a run with `region_mixing=local` would tell, and was not made.
- **`consortium` lost nothing,** and needs 25.6 MB per update instead of 31.4 MB, and 27 GB of memory instead of 36 GB.

Release 0.3.0 also alternated with the manual's runs of `3220270`. It had 67.4%, 67.9% and 68.7% of the ceiling on
`consortium-tiny`, and a median overhead of 31, 31 and 32 ms on `loopback-16mb`, against 35, 34 and 42 ms. In an earlier
series it had 150, 170 and 145 ms on `loopback-168mb`.
