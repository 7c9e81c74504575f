# Where the time goes

The first sections describe `69fdf3cf`, before the speed work of this release. [The last](#after-the-speed-work) has the table after it.

## Question, written before the run

With default settings, what keeps the 600 nodes of `scenarios/consortium-private.json` below the rate
that their links and cores allow: computing, sending, disks or waiting, and waiting for what? In
particular, what fills the slow slots of the token, and what do the acceptors spend their CPU time on?

One host cannot answer it. At 40 updates a second the nodes, trainers and link proxies need about 50
cores, so on 32 every wait would be a wait for a CPU. The estimated need is 12 machines of 8 cores with
50 sites each, and a small one for the readers, for one traced run and one shorter run without the tracer.

## Method

    parallax multihost prepare scenarios/consortium-private.json prepared
    TRACE_DIRECTORY=out-I parallax multihost run prepared --hosts ... --index I --stop-time ... --output out-I \
        --node-entry-point benchmarks.handoff.trace_phases:run_traced_node
    parallax multihost merge prepared out-* --output results
    python -m benchmarks.handoff.summarize_phases results scenarios/consortium-private.json out-* \
        --from-step 5400 --to-step 14000

**One run** of commit `69fdf3cf` at full size, with default settings and no injected fault. It saved 23,377 updates in 889 s. *The window* is steps
5,400 to 14,000, from 337 to 617 s, at a mean planned age of 101. A tracer in every node timed each phase of a visit, each slot, and each job of a thread.

The machines were virtual, with AMD EPYC cores whose speed differed by a factor of two, and a tunneled network that adds about 2 ms to a round trip.
**They were noisy.** In the window, *steal* (waiting for a physical core) took 8 of the 96 cores, and 3.5 of one machine's 8. I ended a first attempt after
about 3 minutes and replaced three machines for their steal, which then appeared on others. A machine counts as *quiet* during 5 s with at most 3% steal.

## The table

| What | Measured | Limit, or cause |
|---|---|---|
| **The window's 8,600 updates** | **280 s, or 30.6 a second** | |
| Limit of the links | | **80 s, or 108 a second:** half the round trip plus 4.9 kB at the declared rate, for each link that the token took, is 9.2 ms a slot |
| The same with the holder's code as it is | | 106 s, or 81 a second: its median CPU time adds 3.1 ms |
| Limit of the depth | | 167 a second: 102 sites over the mean visit of 0.61 s. It is 52 with the measured 1.95 s from an ancestor's record to a usable result |
| Limit of the CPUs, with the code as it is | | About 70 a second: 96 cores over 1.37 core-seconds an update, idle costs included. One core allows an acceptor about 51 |
| **Phases** | **Half, 90%, last** | **Why the last 1% were last** |
| From the first node's start until caught up | 10, 19, 28 s | One machine started its nodes last. They then caught up within 2 s |
| Every site's first update | 43, 64, 114 s | More work: five have visits eight times as long, and one a 20 Mb/s uplink. Each passed once, and waited a round |
| An update of every site: median of the 5 such spans that begin in the window | 9, 18, 41 s | Waiting for others: all 30 had passed the token on. The worst span took 134 s, for [an excluded site](#failures) |
| A version is stored: median of 7 | 13, 21, 24 s | Slow links: 31 of 42 have uplinks of 20 or 50 Mb/s. It is published after 32 to 38 s |
| **Requests, in the window** | **Median, p99** | **Where the time goes** |
| A slot of the token | 14, 312 ms | [Below](#the-token) |
| From a record to `saved` | 1.45, 3.9 s | It is certified after 0.29 and 1.2 s, and witnessed after 1.37 and 3.7 s. Witness rounds are 1 s apart |
| A read | 0.18, 0.98 s | All 8,768 of the run were answered. The readers' machine also had steal |
| A checkpoint, from sending to its last byte | 0.37, 1.4 s | 1.8 MB for 16 sites. The median is 1.0 s behind 20 Mb/s, and 0.25 s behind 1,000 |
| A diff, from sending to a quorum's receipts | 0.25, 0.75 s | 146 kB. The median is 0.28 s behind 20 Mb/s, and still 0.24 s behind 1,000 |
| **The sites' time by phase, %** | **Window; first updates up to 90%; versions up to 90%** | **The phases exclude each other** |
| Computing | 4.2; 1.7; 3.9 | Decoding, training (padded with sleep, as a stand-in for a GPU) and encoding |
| Waiting for a transfer | 3.8; 0.7; 3.6 | The checkpoint, and the diff with its check |
| Waiting for an acceptor to sum and encode | 1.7; 0.2; 1.5 | |
| Waiting for the budget files and the reservation | 0.02; 0.03; 0.02 | Disk time inside decoding and training was not separated |
| Waiting for the token with a finished result | 10.2; 1.7; 10.8 | Half of the time from the ancestor's record to the update |
| Waiting until the next visit is due | 80.1; 95.8; 80.2 | By design: the depth rule lets about 100 of 600 sites work |
| **Resources, % of the time in use** | **The same three spans** | **These overlap with the phases** |
| CPU of the node: acceptors | 60; 23; 52 | [Below](#the-acceptors). The machines were 56% busy in the window, steal included |
| CPU of the node: other sites | 3.7; 1.8; 4.1 | |
| Disk: acceptors | 36; 9; 34 | Elapsed time of disk jobs, with their CPU time and waits for a CPU. A write takes 10 ms. No holder waited for a commit |
| Disk: other sites | 4.7; 2.0; 4.8 | |
| Sending: acceptors | 4.8; 2.8; 4.7 | Bytes over the uplink's rate. Receiving takes 4.2% in the window |
| Sending: other sites | 1.0; 0.3; 1.6 | Receiving takes 1.8% in the window. Single links slower than the uplink were not counted |

The sites mostly wait, and neither disks nor uplinks are full. The token is the one serial resource, so its slot sets the rate.

## The token

Mean milliseconds of a slot. The slow slots are the 399 of 8,937 above 100 ms, which take 37.5% of the window. The quiet slots are the 46% whose
path has only quiet machines. They have fewer links, and their acceptors may still be on noisy machines.

| Part | Window | Share of the slow slots' time | Quiet slots | Steps 14,000 to 23,300, planned age 145 |
|---|---|---|---|---|
| Declared delays and rates | 9.2 | 6% | 7.8 | 8.6 |
| The path beyond that: tunnels, proxies, queues and wake-ups | 7.5 | 20% | 2.9 | 9.4 |
| Holder on a CPU | 3.5 | 3% | 3.1 | 3.4 |
| Holder in the run queue, or blocked | 2.9 | 9% | 1.3 | 3.4 |
| Holder waits for commits or witnesses | 0 | 0% | 0 | 0 |
| No result: **its diff lacks a quorum's receipts** | 4.1 | 32% | 2.4 | 1.5 |
| No result: it is training | 2.5 | 20% | 0.9 | 1.2 |
| No result: it awaits or decodes its checkpoint | 1.0 | 8% | 0.8 | 0.3 |
| No result: it reserves or encodes | 0.2 | 2% | 0.05 | 0.1 |
| **Slot** | **30.9** | | **19.3** | **27.8** |

Holders without a result kept the token for 70 s, and 42 s of that ended in a pass. Of 338 slots without an update, 209 passed while the finished
diff was on its way. Slow uplinks explain little: holders with 20 Mb/s are 13% of the sites and have 18% of those waits.

The token waits for visits that started late as much as for slow ones. Means from the ancestor's record, in milliseconds:

| Visits | Until due | Sum | Round, encode | Download | Decode | Train, reserve, encode | Diff's quorum | Total | Median age |
|---|---|---|---|---|---|---|---|---|---|
| 108 that held the token for over 50 ms | 101 | 313 | 183 | 563 | 102 | 746 | 326 | 2,334 | 72 |
| 8,491 others | 106 | 202 | 106 | 446 | 94 | 721 | 279 | 1,954 | 93 |

## The acceptors

An acceptor's process used 0.59 cores at the median, 0.82 at p90 and at most 1.37, over 2 s. That is 19.7 ms for each update, the tracer included.

| Work | ms an update | Detail |
|---|---|---|
| Decoding and hashing each diff (`summarize_diff`) | 4.4 | With its waits for a thread, a CPU and the interpreter, a check takes 26 ms |
| Summing diffs (`apply_and_verify`) | 2.7 | A sum takes 194 ms: 68 on a CPU, 55 in the run queue, and 71 in the interpreter lock or steal |
| Event loop: polls | 3.1 | 1.6 in `SiteEngine._poll` and its untimed callees, 0.7 in `DiffLog`, 0.5 in `Distributor` |
| Event loop: TLS, framing, routing and pacing | 2.6 | |
| Event loop: `Commit`, `Propose`, `StagedChunk` and `Votes` | 1.6 | |
| Event loop: the rest | 1.5 | The loop runs for 27% of the time, and is in the run queue for 19% |
| Disk thread | 1.9 | 0.8 answer other sites' requests for ledger rows; 1.1 write diffs and state |
| Replaying the log to load weights | 0.6 | 272 loads of 364 ms each |
| Encoding checkpoints and snapshots, and the rest | 1.3 | |

## Release 0.6.0 on the same machines

One run of `cd6ee57b` followed, for 546 s and without the tracer. It reached step 13,327.

| | `69fdf3cf`, traced | `cd6ee57b` |
|---|---|---|
| Time until step 5,400 | 337 s | 302 s |
| Updates a second from then | 30.6 | 32.2 |
| Steal then, cores | 8.1 | 9.3 |
| From a record to `saved`: median, p99 | 1.45, 3.9 s | 1.36, 2.1 s |
| `fetch_timed_out` in the first 546 s | 89 | 4 |
| Violations | 1 | 0 |

So the release is nearly as slow on these machines. One run each cannot divide the difference among the
tracer, the moving steal and the changes since the release. Of the traced run's 112 timeouts, 106 named an acceptor whose machine was losing over a core to steal,
and 47 came in one burst. Its p99 was 2.5 s after the window. The two runs took 62 core-hours, with the first attempt.

## Failures

- **The checker reported a violation of P5.** An acceptor's event loop stalled for 0.8 to 2 s three times while its machine lost two cores. The site then held the token for 2.3 s,
  passed, and was off the route for 120 s: 4,014 updates against a bound of 1,199. That fits the debt of a site that [stalls repeatedly](../docs/walk.md#slow-sites), which is 32 times
  its delay, and which the bound does not cover. That code is the same in 0.6.0. The cause is inferred, and was not reproduced.
- In each run, one update long before the end got no `saved`, although the walk built on it. In the traced run its receiver took the token 1.3 s late, and a receiver
  reports no save just after a suspension. That cause is inferred too.

## The three largest causes

The slot of 30.9 ms is 21.7 ms above the limit of the links.

1. **Waits for CPUs, queues and the real network: 10.4 ms.** They are 4.1 ms on quiet machines, so over half probably belongs to this testbed, in which 50 sites share 8 virtual cores.
   A comparison that does not report steal will measure the machines. Even the quiet slots allow only 52 a second.
2. **Holders without a result: 7.8 ms, and 61% of the slow slots' time.** A result is usable 1.95 s after its ancestor's record, and only 0.7 s of that is training. The token covers
   100 slots in less than that whenever it runs freely, so it catches up with the results. A faster hop alone will therefore stop near 52 a second in this window. The parts to shorten are the
   download (0.45 s), the acceptor's sum and encoding (0.31 s) and the diff's quorum (0.28 s). The last is where the token waits most, and hardly depends on the author's uplink. It was not split further.
3. **CPU time of the holder and the acceptors.** The holder's 3.5 ms are in every slot. An acceptor's 19.7 ms would need 1.5 cores at 75 updates a second, with 0.65 of them in its
   event loop if all costs grow with the rate. Checking and summing diffs are 36% of it.

**A wrong guess:** I expected late checkpoints from the acceptors to fill the slow slots, as [at depth 256](separate-machines.md#where-a-slot-goes). Holders waited for an acceptor's sum or encoding
for 2% of the slow slots' time. A slow sum delays the token only through the later phases: it adds 0.19 s, with its encoding, to the visits for which the token waits.

## After the speed work

The same method, on 24 machines with 25 sites each. **One run** of `ad4a6429`, which saved 11,618 updates in 422 s without a violation. The window is steps 5,400 to 11,600, at a mean planned age of 95.
**Steal took 23 of the 192 cores,** against 8 of 96 above, so the two tables compare in their parts and not in their rates. [Alternating runs](full-size-runs.md) compare the releases.

| What | Measured | Limit, or cause |
|---|---|---|
| **The window's 6,250 updates** | **177 s, or 35.4 a second** | |
| Limit of the links | | **72 s, or 87 a second:** 11.5 ms a slot, over 1.62 links. The tour alone would allow about 110 |
| The same with the holder's code as it is | | 91 s, or 69 a second |
| Limit of the depth | | 158 a second for the visits alone, and 51 with the measured 1.89 s from an ancestor's record to a quorum's receipts |
| Limit of the CPUs | | About 130 a second on these cores. One core allows an acceptor 51, at 19.7 ms an update with the tracer |
| **Phases** | **Half, 90%, last** | **Why the last 1% were last** |
| From the first node's start until caught up | 8, 11, 20 s | Not examined. They have no slow link in common |
| Every site's first update | 42, 63, 68 s | Probably their turns came last. None is one of the slowest sites, which had taken until 114 s |
| An update of every site: median of the 7 spans that begin in the window | 8, 15, 22 s | Probably their turns came last, or they had passed. The worst span took 34 s, against 134 |
| A version is stored: median of 3 | 13, 21, 24 s | Slow links: 10 of 18 have uplinks of 20 or 50 Mb/s. It is published after 32 s |
| **Requests, in the window** | **Median, p99** | **Where the time goes** |
| A slot of the token | 16, 191 ms | Below |
| From a record to `saved` | 1.9, 4.0 s | It is certified after 0.42 and 1.2 s, and witnessed after 1.8 and 3.4 s. A round now waits for its snapshot |
| A read | 0.17, 0.68 s | All 4,178 of the run were answered |
| A checkpoint, from sending to its last byte | 0.25, 1.3 s | |
| A diff, from sending to a quorum's receipts | 0.34, 0.97 s | Most holders no longer wait for this |
| **The sites' time by phase, %** | **Window; first updates up to 90%; versions up to 90%** | |
| Computing | 4.2; 1.7; 3.6 | |
| Waiting for a transfer | 4.2; 0.9; 3.6 | |
| Waiting for an acceptor to sum and encode | 2.3; 0.1; 2.0 | |
| Waiting for the budget files and the reservation | 0.02; 0.04; 0.02 | |
| Waiting for the token with a finished result | 5.0; 0.4; 3.2 | Half of what it was |
| Waiting until the next visit is due | 84.3; 96.8; 87.5 | By design |
| **Resources, % of the time in use** | **The same three spans** | |
| CPU of the node: acceptors; other sites | 70, 24, 64; 4.0, 2.0, 4.3 | The machines were 39% busy, steal included |
| Disk: acceptors; other sites | 34, 8, 32; 1.5, 0.9, 1.5 | No holder waited for a commit |
| Sending: acceptors; other sites | 5.7, 2.9, 5.9; 1.2, 0.3, 1.8 | |

The table below has the mean milliseconds of a slot in every traced run of 600 sites. The second and third were made on the way, on another 24 machines.

| | `69fdf3cf` | `5068f39e` | `2052525f`, depth 100 | `ad4a6429` | Its quiet 30% |
|---|---|---|---|---|---|
| What had changed | | Ready sites first, the running sum | The short token, earlier notices | Fewer passes and detours | |
| Steal, cores | 8 of 96 | 20 of 192 | 18 of 192 | 23 of 192 | |
| Links | not recorded | 1.91 | 1.60 | 1.62 | 1.17 |
| Declared delays and rates | 9.2 | 14.3 | 11.2 | 11.5 | 7.7 |
| The path beyond that | 7.5 | 8.2 | 7.1 | 9.3 | 2.5 |
| Holder on a CPU | 3.5 | 2.9 | 2.8 | 3.4 | 3.0 |
| Holder in the run queue, or blocked | 2.9 | 1.1 | 0.8 | 1.6 | 0.8 |
| Holder without a result | 7.8 | 0 | 0.4 | 2.3 | 2.8 |
| **Slot** | **30.9** | **26.6** | **22.3** | **28.1** | **16.8** |

### What stands in the way of 75 a second

That needs a slot of 13.3 ms, and a result 1.3 s after its ancestor's record.

1. **The path beyond its declared delay: 9.3 ms, and 2.5 between quiet machines.** Every link wakes two proxies, a tunnel and a node, and steal delays each. No available set of machines stayed quiet for a run.
2. **Detours: about 3 ms of declared delay, and their wake-ups.** Handing the token to a finished site removed most of the waits for results, but a skipped site must be fetched later.
   The tail was traded for links, and the mean slot fell much less than the waits did.
3. **The turnaround is still 1.9 s,** of which 0.66 s is training. The sum and the encoding take 0.36 s, the download 0.33 and the receipts 0.37. An acceptor's jobs take three to four times
   their CPU time, in the interpreter lock, the run queue and steal. The late results cause the detours, and the remaining waits: holders that announced a result and then needed its receipts.
4. **An acceptor still takes 16 to 20 ms an update.** A diff's check takes 0.9 ms in a loop and 3.5 to 4.7 ms in a node. Moving the arithmetic to a process of its own was not built.

Even the quiet slots allow only 60 a second. **A wrong guess:** I expected most of the 7.8 ms of waits to become rate.
