# CPU time outside the data plane

## Problem

The target is 25 saved updates a second on 600 real nodes and 32 cores, at one core-second an update. The idle
nodes alone used 8 cores. The report could not say where the rest went: it left out every worker that had exited,
which is nearly all of the trainers' time. It now counts them, and counts frames and bytes by message.

Unless stated, figures are from 5 cores of an Intel machine whose other cores were busy, which inflates CPU times.

## Where the time went

An idle node, sampled with `benchmarks.handoff.profile_nodes` at 100 sites and one update a second. It used 1.3 to
1.6% of a core. The rows overlap, and one run was made.

| | share |
|---|---|
| waking up, and the system calls of sockets | 16% |
| polls of the engine, 7.8 a second in the simulator | 18% |
| handling messages | 19% |
| two `last-run` files, each replaced every second with two fsyncs | 9% |
| the database, with the fsyncs of a witness round | 8.5% |
| verifying signatures | 7% |
| a new thread each second, to check the budget files | 2% |

No function dominates: a node wakes about 30 times a second, each time with cold caches.

The simulator at 600 sites and 24 updates a second showed the one large cost that grows with both. Each site verified
the certificate of every ledger row that it copied: 390 certificates an update, or about 0.2 core-seconds at 0.5 ms each.

A private visit of the 16 MB adapter in a forked worker took 0.46 to 0.52 core-seconds:

| | ms |
|---|---|
| the passes over four rows, their preconditioner and clipping | 175-215 |
| the check that the machine computes a gradient | 110 |
| noise, the plan, loading, the step's preconditioner, rounding | 95 |
| fork and exit | about 70 |
| in addition, at a site's first visit and every 300 s: measuring its speed | 250 |

With the 84 MB adapter a visit took 1.8 core-seconds and 250 MB, and the speed measurement 1.3 more.

## Changes

| change | gain by itself | source |
|---|---|---|
| Copied rows that link to a stored child keep only the certificates of elections, of term ends and of every 64th row | most of the 0.2 core-seconds an update | computed from the count |
| Copied rows wait for the next witness round's write | one write and one poll per 3 s | computed |
| A neighbor gets a status every 6 s instead of 2 s while rounds arrive, unless the link carries weights | two thirds of 2.8 frames a second on such links | simulated |
| No poll at an idle tick after a recent one, or after a round's write at a site without duties | two polls a second | computed |
| `last-run` copies are overwritten in place | 9% to 3 to 5% of a node | profiles |
| No such copy in the state directory, where nothing read it | half of the rest | computed |
| A daemon thread is reused | 2% of a node | profiles |
| A forked worker gets zero pages for the adapter | 3,900 to 340 page faults, 17 to 6 ms | measured |
| Row gradients are zeroed only for selected factors, short rows add in place, and the check reads seven layers | 0.48, 0.50, 0.49 to 0.42, 0.49, 0.46 core-seconds a visit; 130 to 110 MB | three alternating runs of four visits |
| In a cluster, nodes have priority over inference, and inference over trainers | not measured | |

The copy in the state directory, and the last two rows, came after the following comparison.

## 600 real nodes

`consortium-private.json` at depth 64 for 70 s, on 32 AMD EPYC vCPUs with no other load, at `67b4f543`. "Before" is that
commit without the changes to the ledger, the status, the polls, the `last-run` files and the thread. The runs alternated, with
a profiler in every node. None had a violation, and none reached the first version.

| | before | after |
|---|---|---|
| time that the vCPUs waited for their host, s | 362, 13, 42 | 32, 2, 17 |
| saved updates a second, second half | 0, 9.3, 9.1 | 10.3, 11.2, 11.9 |
| core-seconds per saved update | none, 5.4, 5.5 | 5.4, 3.6, 3.5 |
| of which nodes | none, 3.1, 3.2 | 2.9, 1.8, 1.8 |
| trainers | none, 1.7, 1.7 | 1.8, 1.3, 1.3 |
| median node, % of a core | 3.0, 2.4, 2.5 | 2.3, 1.9, 1.9 |
| reads: answered, % | 24, 89, 95 | 84, 97, 94 |
| reads: p99, s | 9.7, 9.4, 9.5 | 9.0, 9.4, 8.9 |

The machine was saturated, and both targets were missed. The figures per update include 20 s without saves at the start, and the
visits that were unsaved at the end. Most visits were a site's first, with its speed measurement. In the best run, the nodes used
14 cores, the trainers 10, the proxies 2 and inference 1.2. An acceptor used 25 to 35% of a core.

**What remains.** The idle nodes and their proxies take 13 of the 32 cores, whatever the rate. At 25 updates a second that is 0.5
core-seconds each, and a visit's real training is 0.45 more. One core-second therefore needs a cheaper idle node, and the rest of that
cost is spread over heartbeats and witness rounds, whose intervals set the time to detect a failure and to save.

## Considered, or tried without a gain

- **Only acceptors and auditors copy all rows.** Without the signatures, a row costs a site an estimated 0.13 ms, or 0.08 core-seconds
  an update at 600 sites. Saving that would take the audit, the dashboard and the proof of ancestry away from most sites. Instead,
  the default retention now covers the planned visits, so the ledger grows by about 1 GB at 600 sites before it is flat.
- **Heartbeats every 1.05 s** would save a third of a fifth of a node. Saturated runs already had false timeouts, so the margin stays.
- **Huge pages for the trainer's whole heap** changed a visit by less than the noise.
- **A forked trainer at niceness 10** lost most of its time to unrelated jobs at niceness 19.

## Gray links

Simulated at 120 sites, depth 24 and 2 s visits. One link's rate drops in both directions, and nothing overtakes on it.
Each cell is the saves of the next 60 s as a share of those without the fault, in one run.

| link, by its traffic | status round trips | with probes |
|---|---|---|
| busiest, at 1 Mb/s | 79% | 97% |
| busiest, at 5 Mb/s | 80% | 76% |
| fourth, at 1 Mb/s | 81% | 89% |
| eleventh, at 1 Mb/s | 101% | 92% |

A late status is noticed only when it arrives, after 10 to 30 s. Probes on links that carry weights, with a timeout of 1.5 s, noticed
each case within 5 s, but the transfers that were already queued still stalled the walk. They were not kept: the gain is within the
noise, and on a saturated machine each false alarm floods an advertisement. Once the link is avoided the rate returns, so the
avoidance now doubles whenever the congestion recurs, whose gain was not measured. The first minute still misses the target of 95%.
