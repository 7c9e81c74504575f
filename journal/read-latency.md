# Why reads took seconds at great depths

## Problem

On 600 real nodes at depths 128 to 320, the 99th percentile of a read was 7 to 9 s, and 1 to 5% of the reads were not
answered ([data plane at scale](data-plane-at-scale.md)). The target is 0.5 s. The first suspect was the quorum read:
acceptors are the busiest nodes, and a refusal after `READ_TIMEOUT_S` would explain the lost reads. That guess was wrong.

## Where the time went

All figures are measured on 300 real nodes and 16 cores of a shared Intel host, with a 16 MB adapter, 500 ms visits,
depth 96 and 8 reads a second. The cores were saturated. A probe in each node timed the phases of a read, and read
the worker's times on a CPU and in the run queue from `/proc/PID/schedstat`.

One run of `9a088db9`, 130 s, in which other jobs also used these cores. Milliseconds:

| Phase | Median | p90 | p99 |
|---|---|---|---|
| Whole read without `min_step` | 1,832 | 7,625 | 11,285 |
| Whole read with `min_step`, which needs no quorum | 1,993 | 7,299 | 11,592 |
| Quorum read, which overlaps the completion | 157 | 303 | 489 |
| Reading and decoding the version's file, in 21% of the reads | 43 | 123 | 273 |
| From the request for a worker until it is ready, in 14% | 1,189 | 5,755 | 9,296 |
| Completion: on a CPU | 159 | 447 | 643 |
| Completion: in the run queue | 1,446 | 5,379 | 8,519 |
| Access log's fsync | 4 | 20 | 180 |
| Stalls of the harness's event loop, 76 s in all | 79 | 232 | 779 |

No node refused a read. All 31 lost ones were the reader's timeout of 10 s. So the protocol was not the cause. A
completion of 8 tokens needs 0.13 s of a core, which makes it the longest computation that anyone waits for. Lookahead
starts visits until the host is saturated, and the scheduler then decides who waits:

- Inference workers had a niceness of -5, against -10 for 300 nodes and -15 for the proxies.
- A read at a site without a worker queued in the fork server behind the trainers' forks, at -6.
- The readers ran in the harness, at 0, so their own delays counted as latency.
- The 48 evaluations of the first version take about 3 core-seconds each. They ran in the inference workers, above
  the trainers, for 36 s at the median. The walk's rate halved meanwhile, and the slowest reads were all in that time.

On separate machines none of this applies, except that a site decoded a version again although its worker had it.

## Priorities

One run of `9cc7293e` without versions, in which a script changed the priorities every 20 s. Each cell has two periods.

| | As before | Inference -13, fork servers and harness -14 | The same, trainers under `SCHED_IDLE` |
|---|---|---|---|
| Read, median, ms | 901, 819 | 429, 418 | 227, 243 |
| Read, p99, ms | 2,981, 2,737 | 992, 1,376 | 618, 777 |
| Completion in the run queue, median, ms | 700, 521 | 228, 222 | 61, 74 |
| Start of a worker, median, ms | 188, 168 | 66, 40 | 48, 37 |
| Updates a second | 12.5, 10.1 | 11.8, 12.7 | 9.4, 12.3 |
| Passes | 3, 17 | 11, 2 | 33, 21 |

`SCHED_IDLE` was rejected. A trainer that shares its core with a busy node makes no progress, so its site passes the token.
It would also starve the trainers of a test cluster beside any other load.

## Decisions

- `parallax bench` raises its own process and the fork servers by 13 for the measured time, which puts inference
  workers at -18. Forked trainers return to 0. This changes the testbed, and no real site's latency. Test clusters
  keep -5, so that their workers do not starve the nodes of another test.
- With a fork server, evaluations run in a second forked worker at the trainers' priority. At -18, 48 of them would
  suspend the nodes. A site without a fork server still evaluates in its inference worker, which gives completions
  half of its time. The testbed no longer shows that delay.
- A read decodes a version only if the worker lacks it, and while the worker starts. Before, every read after 10 idle
  seconds did so, also on a real site: 43 ms for 16 MB.
- Every site sent all evaluation reports to all neighbors whenever one was new. That was 71,000 frames and 242 MB for
  one version on 300 nodes, more frames than any other message had in 130 s. When a broken probe made all 300 evaluations
  fail, it was 271,000 frames, the walk fell from 10 to 1.4 updates a second, and quorum reads took 2 s. A site now
  sends them at most once per 4 ms for each member beyond 50, up to an interval of 1.5 s.

These were measured together, in one run like the first: all 901 reads were answered, with a median of 0.28 s and a p99 of
1.0 s without `min_step` and 1.25 s with it. The slowest fell into the 20 s in which every node converts the new version.

## The large adapter

One run of `460da1db` on 150 nodes and 16 cores, with 84 MB, depth 16 and 5 reads a second, which is the load per core of
`fleet-large-adapter`. All 684 reads were answered, with a median of 0.85 s and a p99 of 2.6 to 3.2 s. A completion
takes 0.55 s of a core when alone. Its 8 passes each read 406 MB of weights, which takes 0.36 s at this core's 9 GB/s.

The version that was staged at 43 s was not published by the end at 140 s. Only 6 of its 48 evaluations had finished,
after 84 s, because they shared the 16 cores. The run was interrupted after it had written its report.

## The wait for a quorum at full rate

On 600 real nodes at depth 128, the p99 of a read is 1.8 to 2.3 s (`55ef6be6`, three runs), against a target of 0.5 s. The roofline is one
round trip to the fourth nearest acceptor, about 0.1 s, beside a completion of 0.13 s.

**Refusals.** In 900 s with 15 faults (`d79f1dc8`), 56 of 8,872 reads were not answered. 53 came during the two partitions, and one at a wiped site.
For 5 s after the second partition began, reads at many sites took 5 to 6 s or were refused; why was not examined.
The other two came in the first seconds, at sites without version 0: their request had overtaken their advertisement, so the source
had no path for its reply, and the retry came after 19 s. A source now keeps such a request. The three later runs answered every read.

**Latency.** A probe logged each hop of each round on 200 nodes and 16 saturated cores, at depth 96 (one run, 528 quorum reads).
Other jobs also used those cores. Milliseconds:

| | Median | p90 | p99 |
|---|---|---|---|
| Until the round starts | 1 | 24 | 64 |
| Until the fourth reply | 416 | 800 | 1,140 |
| From then until the read is confirmed | 1 | 31 | 179 |
| One hop to a relay that is no acceptor | 25 | 87 | 271 |
| One hop of a request to its acceptor | 47 | 154 | 369 |

Two guesses were wrong. Records that close a term or publish hold up few reads, as the third row shows. And acceptors are not short of
a core of their own: their event loops ran for 10% of the time, and waited in the run queue for 62%. A reply crosses five links on average,
and each hop waits for the shared host's scheduler. Reads with `min_step` need no quorum, and still had a p99 of 1.1 s.

A second run alternated three settings every 10 s, with 330 to 380 reads for each. None helped, and none was kept:

| | As shipped | Nodes ask for a time slice of 0.2 ms | The same, and acceptors at a niceness of -16 |
|---|---|---|---|
| Wait for the quorum, median and p99, ms | 501, 1,779 | 550, 1,569 | 526, 1,448 |
| Whole read, median and p99, ms | 443, 1,720 | 419, 1,601 | 461, 1,866 |
| Acceptors' share of time in the run queue, % | 57 | 60 | 37 |

Not built: reusing a confirmation for a second, while every site delays a new version by two. It removes the round only at busy sites,
delays 1.7% of the reads by up to 2 s, and lets a clock error break the order of ordinary reads.

So the target is missed on one saturated host, and the remaining bottleneck is its CPUs. On [24 machines](separate-machines.md) at depth 256 and 50 updates
a second, the p99 was 0.52 s, and that of the wait for the quorum 0.27 s (`bf603a44`, one run).

## Reads while a version spreads

The target is a p99 of 1 s, with every read answered. One run of `fleet-churn.json` at depth 256 on 600 real nodes and 32 cores (`d8e0f607`, with a profiler in each node) had a p99 of 1.24 s.
The only three refusals came from a site that was cut off. The `Server-Timing` headers divide the slow reads into four kinds:

| Wait | Seconds | When | Cause |
|---|---|---|---|
| The quorum read | 0.7 to 1.8 | Mostly while a version spreads | Probably the shared CPUs at each hop, as above. Completions were slow at the same times |
| The witness round of a publication | 0.7 to 1.5 | All reads without `min_step`, at each publication | The certificate names the new step, which no site may serve until it is witnessed. The round waited for its interval |
| Loading the version, or the completion | 0.4 to 2.1 | While a version spreads | A forked worker starts anew after 20 idle seconds, and the testbed lowers the priority of the decoding thread |
| The reader itself | 0.8 to 1.8 beyond the server's time | The first 3 s | The harness collects the counters of all nodes on the readers' event loop |

No answered read waited for the download of a version. **The spread costs the walk CPU time, and little else.** In the simulator, where each site has cores of its own, 600 sites at depth 128 committed 58 to 64 updates a second
in the windows of 5 s around a version, and 50 in one window during it. With 84 MB on 150 sites the rate did not change (one run each).

In the profile, a version cost the nodes 183 core-seconds:

| Work | Core-seconds | Change |
|---|---|---|
| Decoding, verifying and encoding it as a snapshot | 44 | None |
| Ranking all members as evaluators, at every site after each advertisement | 26 | The order is drawn once, and a rank takes three operations on sets |
| The evaluation's timeout, whose estimate searches all links | 12 | It is computed only once the interval has passed |
| Links, disk and other threads | about 100 | None |

A publication's round now starts at once. Simulated with rounds a second apart, the time from its certificate until it is witnessed fell from 0.7 to 1.0 s to under 0.2 s. It costs one more round for each version.

### On separate machines

One run each, with the nodes spread over machines:

| | 600 sites, `5068f39e`, traced | 2,000 sites, `2052525f` |
|---|---|---|
| The publication's round starts at once | No | Yes |
| Reads answered | 3,882, all | 1,961 of 1,962 |
| p99, s: whole run; from staging to publication | 0.43; 0.91 | 2.1; 1.3 |
| From the publishing record until it is witnessed, s | 1.7, 1.25 | 1.24 |

At 600 sites every read above a second during a spread waited for a publication, and the walk's rate did not fall. **At 2,000 sites the target is missed.** Its twelve slowest reads, with the refusal, began between 34 and 48 s,
before any version. Ten of them waited for the quorum. Why was not examined.

### With 84 MB

The p99 of 5 to 9 s is not due to the spread. In one traced run of `b2540c00` on six machines, all 2,855 reads were answered, and the 45 slowest were all at one site.
It gets a fifth of the reads, or two a second, and a completion takes 0.55 s of its one inference thread. Its median was 3 to 4 s from the start, and 5 to 6 s while evaluations filled its machine.
The wait for the version was at most 0.5 s at p99 in every 20 s, and that for its weights 1.2 s. The other sites' median was 0.7 to 1.2 s.
In one simulated run, all 600 sites had the version 27 s after its staging, and it was published after 62 s. Reads were refused only in the first 15 s of the consortium, while the sites fetched step 0.

### What stays open

- **The 17 refusals** of [an earlier run](data-plane-at-scale.md) did not recur. One possible cause was found in the simulator: if every disk takes seconds for an operation, as when all nodes of a testbed share a stalled one,
  the leases expired, because the rounds that renew them waited for writes. [That is fixed](bugs/leases-waited-for-slow-disks.md). A read still waits for a publication that the acceptors have accepted,
  until it is witnessed. Answering it earlier needs the same proof as the next case.
- **A partition that cuts off a quorum of acceptors** delays reads by 4.7 s among 20 simulated sites: 3.0 s until the links time out, the 1.5 s before a replacement, and 0.2 s for that. Without the delay, a cut of 3 s would cost a replacement
  and 40 s without a publication. Reads within 2 s need another proof, such as 60% of the members reporting their newest acknowledged certificate. Until the links time out, that question would have to be flooded,
  by every site with a late read, and so above all during an overload. It was not built.
