# Core-seconds per update: trainers, idle nodes and proxies

This continues [CPU time outside the data plane](cost-per-update.md). All figures are measured on a virtual machine with
Intel Xeon cores, shared with other jobs, and a CPython 3.11 built without profile-guided optimization.

## Problem

On 600 real nodes an update cost 2.4 to 2.7 core-seconds against a target of 1. Trainers took 0.8 to 0.9, although the passes of
a visit take about 0.1. The host was saturated, which also delayed the token and the reads.

## Method

The sampling profiler charges a thread's time to the stack at which it then waits, so it hid the jobs of other threads. For
these runs a temporary entry point instead wrapped each message handler, poll, job and socket callback with the thread's CPU
clock. The wrappers add an estimated tenth to a node's time. `perf` gave the split between kernel, interpreter and libraries.

Runs had 300 nodes on 16 cores, with the links, the 16 MB adapter and the 0.5 s visits of `consortium-private.json`. Each was
made once, and other changes landed between them.

## Trainers

A visit in a new process took 0.33 core-seconds on a quiet core, and 0.21 in a process that had made one before. The rest of the
0.85 had three causes. A site's first visit also measured its speed, on all weights (0.2), and most visits of a short run are first
ones. Visits still unsaved at the end count against the saved ones. And the products are bound by memory, at about 5 GB/s a core.

| warm visit, before | ms |
|---|---|
| per-row gradients of all 4 million weights: zeroing, products, preconditioning, selection | 70 |
| forward and backward pass | 45 |
| the check that the machine computes a gradient | 35 |
| building the preconditioner, and applying it to the step | 37 |
| noise | 14 |
| plan, budget files, loading, rounding | 15 |

**Gradients on the selected blocks.** A step changes a seventh of the weights, but the preconditioner mixes a whole factor, so
the full gradient of every row was formed: 64 MB. A factor's gradient is a product of two thin matrices, and the preconditioner is
a scaling plus two terms of rank 16. Applied to the thin matrices, it gives two such products, of which only the selected lines are
computed: 9 MB. They are float32 for every model. The speed is now measured on a typical step's blocks too.

**Reused processes.** A deployed site keeps its trainer. The testbed cannot keep 600, so it forked one for each visit, with 12,000 page
faults. A released trainer now returns to the fork server, unless it has read real notes. This removes a cost of the testbed, and gains a
deployed site nothing. Over 122 visits one process stayed at 89 MB, 10 descriptors and 2 threads.

Core-seconds of the fork server and its children for one visit, on a busy host. The two trees ran alternately, three times each, and
a value of a later visit is the mean of three.

| | later visit | a site's first visit |
|---|---|---|
| before | 0.41, 0.38, 0.34 | 0.60, 0.67, 0.58 |
| selected blocks alone | 0.29, 0.30, 0.32 | 0.43, 0.49, 0.43 |
| reuse alone | 0.33, 0.29, 0.27 | 0.64, 0.48, 0.46 |
| both | 0.24, 0.23, 0.22 | 0.43, 0.39, 0.36 |

The new form adds a product with the tokens, so long rows could have lost. With 4 layers of width 512 and rank 16, the best of three
sums took these seconds, in one run each. No GPU was measured.

| rows x tokens | all weights: before, after | a quarter: before, after |
|---|---|---|
| 24 x 32 | 0.75, 0.74 | 0.73, 0.61 |
| 3 x 256 | 0.73, 0.69 | 0.73, 0.66 |

## Nodes

At 11 updates a second a node took 32 ms of each second on average. Per update, that was 160 ms for decoding a checkpoint and encoding
its base, 155 ms at the acceptors, and about 90 ms for relaying 11 MB. The [checkpoints](cohort-checkpoints.md) have their own changes.
The less busy half of the nodes spent their time as follows.

| | ms a second |
|---|---|
| 2.5 polls, of which the site's distance from the token took a third | 3.7 |
| a witness round: 5.6 signatures, the protocol, the write, the `last-run` copy | 3.5 |
| receiving, decoding and sending 7 short messages | 2.0 |
| copying ledger rows | 1.0 |
| heartbeats and the links' tick | 0.9 |
| the budget files | 0.6 |
| garbage collection | 0.2 |
| the event loop, its wake-ups and the wrappers | about 3 |

A wrong guess was that garbage collection or system calls matter. The kernel had a sixth of the time of the nodes and proxies, and the interpreter
nearly half. A node wakes 80 times a second with cold caches, so that receiving even a heartbeat costs 75 microseconds.

| change | gain by itself |
|---|---|
| With 50 members or more, an idle site polls once per witness round | 2.5 to 1.7 polls a second on real nodes; 3.3 to under 2 simulated, with readers |
| A running visit's charge is polled at growing intervals | 100 to 6 extra exchanges in a visit of 10 s, counted |
| Link timeouts are computed only during a silence | 0.37 to 0.32 ms a second |
| A schedule's depth, known cost bounds and a batch's parent are not recomputed | they were 7% of the engine in a simulator profile; not timed afterwards |
| Replies of 16 ledger rows or more are compressed | 499 to 139 bytes a row, on simulated rows |
| Free heap memory is returned after a burst, a visit's weights are not kept twice, and a sparse update maps only its pages | median node 76 to 63 and 66 MB, at different depths |
| Compute threads of sites outside the log give up a raised priority | not measured |
| Proxies: a short path for single messages, and half as many workers | 0.9 to 0.6 cores, while the rate rose and the bytes per update fell; no separate figure |

The proxies' accuracy is unchanged: a short message beside a bulk transfer takes 11.04 ms on a link of 10 ms, against 11.05.

## Together

| 300 nodes, whole run | `9a088db9`, depth 64, 70 s | with these and other changes, depth 96, 90 s |
|---|---|---|
| saved updates a second, second half | 11.1 | 18.0 |
| core-seconds per update | 1.81 | 1.00 |
| nodes, trainers, proxies | 1.01, 0.63, 0.10 | 0.59, 0.33, 0.04 |
| median node, % of a core | 2.3 | 2.2 |
| memory, GB | 37 | 44 |

The first run had more wrappers, and neither published a version. The second includes 20 s of an [injected fault](bugs/missing-keepers.md).
The host was saturated in both. The median node's share did not fall: it includes its visits, and these became 60% more frequent.

**600 nodes miss the target.** One run of `consortium-private.json` at `76806d5b` and depth 96 had about 24 free cores. In the 40 s before its first version it
saved 15 to 19 updates a second at 1.2 to 1.6 core-seconds each: 14.6 cores for the nodes, 5.9 for trainers, 1.7 for inference and 1.0 for proxies. With the start
and the [spread of a version](bugs/advertisement-overload.md), the whole 170 s cost 2.5 per update. The median node took 2.1% of a core as before, and all processes 65 GB.
The nodes are what remains.

## Growth

`benchmarks.handoff.simulate_growth` measures the objects that each engine references, and its stored bytes, with privacy, lookahead, readers and
versions. A simulated update takes 25 to 45 ms, and both runs were stopped before the intended 100,000. Each value is the largest of the sites.

| sites, ledger retention | saves | memory, MB | weights and diffs, kB | other values, kB | ledger, kB |
|---|---|---|---|---|---|
| 10, 2,000 rows; before the backups of diffs | 10,939 | 10.7 | 110 | 34 | 2,158 |
| | 21,881 | 11.0 | 103 | 41 | 2,163 |
| | 41,435 | 11.1 | 117 | 40 | 2,170 |
| 4, 500 rows; all sites are acceptors | 10,092 | 9.6 | 55 | 31 | 535 |
| | 20,771 | 9.6 | 57 | 35 | 535 |
| | 30,135 | 9.6 | 59 | 24 | 535 |

The second run had the same memory at 40,792 saves. The rise of 4% in the first is unexplained. With the default retention, the ledger grows by
500 to 800 bytes a record throughout.

## Rejected

- **Only acceptors and auditors copy all rows.** A row costs a site 45 microseconds with warm caches, or 1.1 ms a second at 25 updates a second. The
  audit, the dashboard, the curve, model cards and orders all read the local ledger, and would stop working at most sites. So an idle node's
  cost still grows with the rate, by this and by the reservations, and its disk grows up to the retention limit.
- **libsodium for signatures** verifies in 78 microseconds instead of 200. That is an estimated 0.6 cores at 600 sites, too little for a further dependency.
- **Pacing with a backlog of 7 ms instead of 5** would nearly halve the fragments on slow links. It broke the tested bound on an urgent transfer.
- **Witness rounds every 2 s** would save about a quarter of an idle node, and add a second to the wait for a save after a crash.
- **oneDNN, or swapped operands,** for the products of 8 and 32 tokens were no faster than MKL.
- **The gradient check as a row of the real pass** would save up to 35 ms, but a faulty machine would then be charged before it is found.
- **Timing the real step instead of a separate pass** would make the next plan depend on a duration in which a sample took part.
