# Testing on separate machines

## Problem

One machine cannot answer two questions. SIGKILL keeps the page cache, so it never tests an fsync.
And 600 nodes on shared cores, with one kernel and loopback sockets, may be faster or slower than
600 nodes on a network.

## Method

`parallax multihost` splits a scenario's sites over machines. Each machine runs the same command
with its index and a common stop time, and the results are merged and checked afterwards by the
checker of `parallax bench`.

| question | options | choice |
|---|---|---|
| control | a coordinator that drives an agent on each machine; independent commands | independent: a power loss also kills the harness, and running the command again is its whole recovery |
| shaping between machines | the dialer's proxy applies all caps; one proxy on each machine | two proxies, because a site's downlink is shared by links that end on many machines |
| readers | on every machine; on one | one, without sites: it survives the faults, and the order of reads needs a single clock |
| time 0 | an agreed start time; the `walk_started` event | the event, so that the first round is complete |

Only the chosen options were built. The machines were virtual, with AMD EPYC cores, a tunneled
network whose round trip of 2 to 3 ms adds to the scenario's, and a disk that drops unsynced writes
on a power loss. Their speed can differ by a factor of two. Logs went to a disk that the power
loss spares. Each figure is from one run.

## Power loss, partitions and slow disks

`scenarios/separate-machines.json`: 24 sites on 24 machines of 2 cores, 6 regions, a 1 MB adapter,
250 ms visits and 12 readers on a 25th machine. One schedule of about 11 minutes:

- 16 power losses of a whole region, often overlapping, and 5 of all 24 machines. A machine was
  out for 10 to 19 s, mostly to load torch again.
- 8 partitions of 10 to 12 s: 3 one-way cuts of a region, 4 cuts of two regions, 1 into halves.
- 25 s at 20 disk operations per second in one region, then 25 s at 60 everywhere, ending in a
  power loss of all.

A power loss could not be aimed at a role, so the roles were read from the logs afterwards, to
within about one visit. In the second run the regional losses hit the holder 5 times and the
receiver 4 times; in the third, 3 and 5 times. Each loss of all machines hit both.

| | a03d819 | c23c14d | 793503b |
|---|---|---|---|
| saved updates | 1,939 | 1,801 | 1,942 |
| violations | **35, from one wrong ledger row** | 0 | 0 |
| regenerations | 21 | 23 | 24 |
| stall, regional power loss: median / worst | 1.0 / 1.9 s | 1.0 / 8.0 s | 0.9 / 2.3 s |
| stall, power loss of all: worst, restart included | 14.8 s | 15.6 s | 12.7 s |
| stall, one or two regions cut off: median / worst | 3.1 / 10.8 s | 3.0 / 11.1 s | 3.1 / 10.7 s |
| reads answered at running sites | 99.6% | 99.5% | 99.5% |
| saves per second with all disks slow (3.6 without) | 3.2 | 2.7 | 3.1 |

The cut into halves paused the walk until it healed. So did, in every run, a cut of two regions
that began as a third was restarting. One machine also ran the test suite during the last 80 s of
the second run.

**The first run found a real bug.** A partition fell just as slot 617 was to close a term. That
record lost to a regeneration, but its holder's successor had already proposed slot 618 in the next
term. Three sites later learned a certificate of that term, took the losing record for an ancestor
because its term and ballot matched, and stored it as committed. The other 21 held the true chain,
with every saved update. A code review and the simulator found the same bug in the same hour, and
commit 56ce98e fixed it. The second run repeated the schedule on the fixed code.

**A slow recovery.** In the second run, a regional loss that hit no acceptor, holder or
receiver still held back commits for 8.0 s, and three receivers waited 3.8, 1.7 and 1.0 s for their
weights. The likely cause is a diff lost in a relay and requested again only after a timeout.
Commit 580000f shortened that recovery, and in the third run no regional loss stalled the walk for
more than 2.3 s.

**The test can fail.** With the state directory's fsyncs removed and SQLite set to
`synchronous = OFF`, one power loss of all machines sent the walk back to step 0. The checker
reported 76 steps saved twice and 310 reads that went backwards. It reported no lost update, which
was a surprise: training and the route are deterministic, so the second pass recomputed the same
hashes. The check for a step saved twice is therefore not redundant.

## 600 sites

`scenarios/consortium.json` at c23c14d on 24 machines of 4 cores, 25 sites each, for 927 s, with
its rate caps, delays and 50 readers.

| figure | value |
|---|---|
| share of the ceiling over 2 complete rounds | 81.7% (4,840 updates per hour) |
| overhead per handoff: median / mean / p99 | 104 / 133 / 519 ms |
| host CPU: mean / busiest machine | 16% / 26% |
| violations, regenerations | 0, 0 |
| publication to all sites, worst of 7 versions | 5.1 s |
| reads answered; p99 | 9,160 of 9,160; 369 ms |
| bytes per update, publication included | 35.8 MB |
| median node: share of a core, PSS, RSS | 0.73%, 40 MB, 86 MB |
| memory of all machines, workers included | 40 GB |
| held-out loss | 6.55 to 0.99 |

## 600 and 2,000 sites with release 0.3.0

One run each without lookahead, by the method of [the manual](../docs/scale.md).

| | 600 sites | 2,000 sites |
|---|---|---|
| commit | `d6d9179` | `d6d9179` |
| machines, sites on each | 5, 120 | 11, 182 |
| measured time, complete rounds | 461 s, 1 | 1,369 s, 1 |
| **share of the ceiling** | **91.8%** | **89%** |
| overhead per handoff: median, mean | 46, 51 ms | 51, 67 ms |
| bound from the links per handoff | 27 ms | 29 ms |
| bytes on all links per update | 18.8 MB | about 52 MB |
| publication to all sites, worst | 4.5 s | 14 s |
| reads: answered, p99 | all, 686 ms | 96.9%, 1.4 s |
| host CPU: mean, busiest machine | 27%, 36% | 37%, 45% |

One machine of the larger run failed after about 850 s, and the walk went on without a regeneration. Its column
covers the 1,869 handoffs between the other machines, and counts the reads that were sent to the failed sites.

## 600 and 2,000 sites before release 0.5.0

Virtual machines with 8 AMD EPYC cores and 32 GiB each, whose speed differs by up to a factor of two. Their traffic
is tunneled, which adds 2 to 4 ms to a round trip and uses their cores. No run had a violation.

    python -m benchmarks.handoff.create_scenario --sites 2000 --adapter-mb 16 --train-ms 500 --private \
        --publish-interval-s 120 > 2000.json
    parallax multihost prepare 2000.json prepared     # then `run` and `merge`, as in docs/testbed.md

One more machine runs the readers. Each column is one run, with the default privacy, a 16 MB adapter
and 500 ms visits. The 600 sites are those of `consortium-private.json`.

### With lookahead

The runs at depth 16 stand for a walk in which `auto` has reached that depth. They differ from the
defaults by `--lookahead-depth 16 --walk region_mixing=local`, and used the same machines. They are at `2725543`,
before the private step had its preconditioner.

| | 600 sites | 2,000 sites |
|---|---|---|
| machines, sites on each | 12, 50 | 12, 167 |
| measured time, complete rounds | 133 s, 3 | 216 s, 1 |
| **saved updates a second** | **14.5** | **10.3** |
| share of the ceiling | 883% | 630% |
| bytes on all links per update | 19.6 MB | 37.5 MB |
| core-seconds per update, with idle nodes and without trainers | 1.7 | 4.3 |
| versions published, worst time to all sites | none | 1, 36 s |
| reads: answered, p99 | all, 389 ms | all, 1.05 s |
| median node: share of a core, PSS | 2.4%, 44 MB | 1.6%, 37 MB |
| host CPU: mean, busiest machine | 39%, 47% | 59%, 76% |

- **2,000 sites kept 71% of the rate of 600,** and 74% before the first version spread. A holder needed
  51 ms instead of 14 ms to send its diff. Its planning has since fallen from 21 to 9 ms in one process, and the run was not
  repeated. The machines were also busier, and most of the run was the first round, in which each site
  measures its own speed.
- **Traffic per update grows with the sites,** because every site fetches every version, and because seven
  acceptors are farther from the sites of 20 regions than from those of six.

### Without lookahead

| | 600 sites, `region_mixing=skewed` |
|---|---|
| commit | near `2b70f4a` |
| machines, sites on each | 5, 120 |
| measured time, complete rounds | 174 s, 0 |
| **share of the ceiling** | **89.7%** |
| overhead per handoff: median, mean | 71, 70 ms |
| bound from the links per handoff | 38 ms |
| bytes on all links per update | 20.5 MB |
| publication to all sites, worst | 16 s |
| reads: answered, p99 | all, 377 ms |
| host CPU: mean, busiest machine | 30%, 38% |

The bound is one transfer of the diff and the delay of each handoff's path. Without lookahead, 2,000 sites were
[last measured](#600-and-2000-sites-with-release-030) with release 0.3.0, whose route
changed region less often.

## Release 0.6.0

With the 84 MB adapter and 10 s visits at depth 320, 201 of 600 sites computed at once, for 21.9 MB an update (one run near `2586a15a`, on 24 machines of 8 cores).

Two runs of 600 sites had real power losses at full rate, which drop unsynced writes: of one or two regions, and then of every machine. No promise was violated
in 13,002 and 12,421 saved updates. A regional loss stopped the saves for at most 8.5 s. After the loss of all, they resumed 13 and 21 s after 60% of the nodes ran again.

### Questions, written before the runs

The [runs on 32 cores](data-plane-at-scale.md) used 27 to 28 of them and up to 94 of 128 GB, and left three questions.

| | Question | Why one host cannot answer it | Estimated need |
|---|---|---|---|
| a | With 84 MB on 600 sites at depth 320, do 200 sites compute at once, for 25 MB an update, with 99.9% of the reads answered and a version published? | The 16 MB adapter already takes 94 GB at that depth, and 48 evaluations of 84 MB did not finish on 16 cores | Up to 500 GB, if memory is proportional to the adapter. About 70 cores, and 48 more while a version is evaluated |
| b | Does the token of `consortium-private` reach 50 updates a second where CPUs are not the limit? | 18 of a hop's 30 ms were waits for a CPU | 14 idle cores and 0.7 core-seconds an update make 50 cores, and the machines should be at most half busy |
| c | Do 2,000 sites keep 90% of the rate of 600, at the same idle cost per node? | 2,000 idle nodes take about 48 cores and 130 GB | About 100 cores with the walk, and 200 GB |

A machine has at most 8 cores and 32 GiB. Questions a and c need 24 of them, to stay near two thirds of the memory and half of the cores, because a
cohort's visits start together on the machines of one region. Question b uses the same machines, since it is the baseline of c. A further machine runs the readers.
The run for b ends with real power losses, because the log of diffs, the witness rounds and the reservations have only met SIGKILL, which keeps the page cache.

### Method

    parallax multihost prepare SCENARIO prepared --lookahead-depth D     # then `run` and `merge`
    python -m benchmarks.handoff.summarize_hosts results SCENARIO --from-s 40

The machines were virtual, with 8 AMD EPYC cores and a tunneled network. They shared physical cores with others. *Steal* is the time that their CPUs waited for those, and "busy" includes it.
Every column below is **one run**. Figures cover the window, and reads the time from 0 to its end. No run had a violation.
Runs 1 to 3 used unpublished commits, so the table names the nearest one on the main branch.

| | 1: b | 2: c | 3: a | 4: b | 5: c |
|---|---|---|---|---|---|
| Sites, adapter, depth | 600, 16 MB, 256 | 2,000, 16 MB, 256 | 600, 84 MB, 320 | 600, 16 MB, 256 | 2,000, 16 MB, 256 |
| Commit | `a05192c9`, traced | with change 1, traced | `2586a15a` | `bf603a44` | `bf603a44` |
| Window, s | 40 to 234 | 80 to 202 | 60 to 320 | 40 to 213 | 40 to 213 |
| **Updates a second** | 40.8 | 21.0 | 17.8 | **50.1** | **37.2** |
| **Sites computing** | 25 | 13 | **201**; 211 in the second half | 31 | 22 |
| MB an update | 6.5 | 15.2 | **21.9**; 23.4 from 0 | 5.7 | 12.1 |
| Reads answered | 2,342, all | 98.2% | **3,203, all** | 2,133, all | 2,588 until 263 s, all |
| Read median, p99, s | 0.15, 1.06 | 0.20, 8.7 | 0.59, 2.6 | 0.13, 0.52 | 0.16, 0.81 |
| Versions: staged, published, at s | 121, 194 | 132, never | 124, 218; 244, 304 | 121, 176 | 122, 182 |
| Median node, % of a core | 3.6 | 2.6 | 3.0 | 4.0 | 2.4 |
| Busy, of 192 cores; of that, steal | 70 | 98 | 77; 11 | 70; 14 | 99; 11 |
| Memory, GB | 122 | 227 | 230 | 127 | 227 |

In runs 1 and 2, one machine lost about 40% of its time to steal. A slot between two of its sites took 73 and 160 ms, against 11 to 20 on quiet ones. In run 2 it held the token until a regeneration.
That machine and the three with the next most steal were replaced after the first minute of another run of a, whose walk had not begun. Steal then came and went on the others, with up to 4 of a machine's 8 cores.

**A wrong guess:** the 84 MB adapter took 230 to 266 GB, half of the estimate. Sixteen machines would have held it.

### Power losses

Run 1 went on for 200 s with real power losses at full rate: of region 1, of region 4, of regions 0 and 2 within five seconds, and then of all 24 machines. The state directories were on disks that drop
unsynced writes, and the runtime directories were deleted as by a reboot. **The checker found no violation in 13,002 saved updates.** There were two regenerations, and one replacement of the committee, after the loss of all.

| Loss | One region | Another | Two regions | All |
|---|---|---|---|---|
| Longest wait for a save, s | 5.5 | 3.3 | 4.1, 7.1 | 39, of which 26 passed before 60% of the nodes ran again |

Of the charged visits, 2.7% were dropped. Running sites answered 3,409 of 3,410 reads. One healthy trainer produced NaN and was refused, which fits [a bug in the preconditioner](bugs/nan-preconditioner.md) that was fixed afterwards.

### Where a slot goes

From `trace_token.py`, in milliseconds: mean, and median. Runs 1 (40 to 140 s) and 2 both had the slow machine.

| | 600 sites | 2,000 sites | Roofline: 600, 2,000 |
|---|---|---|---|
| Declared delay | 7.1, 6.0 | 8.7, 6.5 | 7.1, 8.7 |
| Transmission of 3.8 and 5.2 kB, proxies, tunnels and wake-ups | 7.9, 2.1 | 13.1, 2.3 | about 0.5, 0.7 |
| Holder on a CPU | 4.1, 3.5 | 5.5, 4.7 | 3.5, 4.7 as the code is |
| Holder in the run queue | 1.4, 0 | 10.4, 0.2 | 0 |
| Holder without a result | 3.4, 0 | 2.8, 0 | 0 |
| **Slot** | 24.3, 13.8 | 40.5, 16.1 | **11.1, 14.1** |

So the token could make 90 turns a second among 600 sites. On the quietest machines of run 4, a slot between two local sites took 11 ms.

**The acceptors are the product's own limit.** About every 15 s one of them sent a cohort's checkpoint 2 to 4 s after its record, and the token then stopped at that cohort. Slots above 0.5 s took 20% of
run 1's traced time and 14% of run 4's window. An acceptor spent 20 ms of CPU time on an update in five threads, and 31% of its samples were the kernel's switches between them.
Each large NumPy call releases the interpreter lock, and waits to get it back. Checking a diff is 1.2 ms of arithmetic, and took a thread 31 ms.

| | Change | Gain by itself |
|---|---|---|
| 1 | The linear hash converts and multiplies 32 pages in two calls instead of 40, the norm is one call, and pages are joined without releasing the lock | In a profile of a live acceptor, before and after: the hash 19 to 9 ms of a thread's time for each diff, the norm 4.2 to 1.3, the whole check 31 to 20 |
| 2 | A holder searches for a quorum of members only while its record has two lists of them | The search took 0.1 ms of a turn at 600 sites and 0.4 ms at 2,000. Not timed afterwards |

The rise from 40.8 to 50.1 also includes cheaper polls, the replaced machines and the removal of the tracer, so it is not the gain of these changes.
A benchmark of the jobs beside a spinning thread varied tenfold between repetitions on a shared host, and was dropped.

A further run of 80 s, at `81b8f653` and about 36 updates a second, logged the acceptors' jobs:

- A sum of 60 to 80 diffs still ran for 0.6 to 1.6 s on 0.16 to 0.31 s of CPU time, and the next could start only after it. So an acceptor sums 50 to 100 diffs a second, which is the token's rate within a burst.
- About every 2 s some acceptor replayed up to 350 diffs from its disk to answer a request for weights, for up to 4 s. Most late checkpoints coincided with such a replay.
- A wrong guess was that the sums fall back to a replay when their head moves back to the anchor. That happened once.

An acceptor needs about 3 ms of arithmetic for an update and 6 ms of its event loop, which would allow 160 a second. Not built: running the sums in a process of their own, and answering requests for weights from the summed copy.

### A second question

2,000 sites kept 74% of the rate of 600 in runs 4 and 5. That does not yet answer c: their machines had 83 sites each against 25, and every witness round wakes all of a machine's nodes at once.
A depth of 256 also gives 20 regions runs of only 13 sites, and leaves 3 s for a late checkpoint. Is the rest of the loss the product's, or that of shared CPUs?
The next runs use the final engine at depth 384, with 600 sites on 24 machines and 2,000 on 48. Equal density would take 80. The run of 600 repeats the power losses, because the backups and reservations have changed since.

These machines had older EPYC cores without AVX-512, so the two columns compare only with each other. Ten of 52 were left out before their first run, for 9 to 39 s of steal during their set-up. No run had a violation, and no trainer failed.

| `392e7b6a`, depth 384, 40 to 215 s, one run each | 6: 600 sites | 7: 2,000 sites |
|---|---|---|
| Machines, sites on each | 20, 30 | 42, 48 |
| Busy, %; steal, cores | 44; 6 | 32; 7 |
| **Updates a second** | **44.0** | **25.4**, or 58% |
| MB an update | 7.1 | 17.8 |
| Reads answered; p99, s | 2,143, all; 1.25 | 2,117, all; 1.32 |
| Version: staged, published, at s | 122, 155 | 128, 191 |
| Median node, % of a core | 4.4 | 2.4 |
| Record to checkpoint, to save: mean, s | 1.3, 2.1 | 2.2, 4.4 |
| `fetch_timed_out` events from 0 | 1,117 | 1,075 |

**The loss is the product's.** No machine of run 7 was ever 90% busy, yet slots above 0.5 s took over 70 of its 175 s, most of them waiting for a checkpoint. The other slots took about 20 ms, as among 600 sites.
The acceptors' processes used 1.0 to 1.6 cores. Among 2,000 sites a diff crosses more links to reach them (5.1 against 2.4 MB an update in runs 5 and 4), so they may also relay more, which was not measured.

**A wrong guess:** a greater depth was to hide late checkpoints. Run 6 had four times the timeouts of run 4, on slower cores. In run 7 the diffs that waited for the token took up to 108 MB, and
exceeded the acceptors' limit of 83 MB for 6% of the time. The oldest are then evicted, and those are needed next. At depth 256 they took at most 51 MB. That limit should follow from the depth.

**Run 7 ended in an overload, which is not fixed.** From 195 s until its end at 245 s it saved about 130 updates, and from 215 s the token nearly stood. Four or five acceptors stayed near or above one core,
and the links carried 300 to 550 MB a second. The whole run had 27,000 requests for diffs and 23,000 for weights, where run 4 had 98 and 2,800. The pool of diffs was within its limit by then.
The likely mechanism, from the code: a witness round that lacks its keepers after 1 s acknowledges no save, the receivers then download complete weights, and each answer costs an acceptor a replay of its log.
Every proposed update was in the ledger at the end. The run does not show whether the walk would have recovered. The simulator has no CPU limit. An expected failure in `tests/engine/test_missing_keepers.py` shows only the first step: keepers that reply 1.2 s late cause such downloads.

Run 6 went on with power losses of 120 sites, of 120 and 90 within five seconds, and of all. **The checker found no violation in 12,421 saved updates.** The longest waits for a save were 3.7, 8.5 and 56 s. The last ended
21 s after 60% of the nodes ran again, with a replacement of the committee. Of the charged visits 4.7% were dropped, and running sites answered 3,201 of 3,206 reads.

### Answers

| | Target | Result |
|---|---|---|
| a | 200 sites, 25 MB, 99.9% of the reads | Met in one run, before the last changes: 211 in the second half, 23.4 MB, all reads, two versions |
| b | 50 updates a second | 50.1 in one run at depth 256. The final engine made 44.0 at depth 384 on slower cores. The token's roofline is 90 |
| c | 90% of the rate of 600 | **Missed:** 74% at depth 256 and 58% at depth 384. The token's roofline at depth 256 is 79%. At depth 384, late checkpoints lose most of the rest. The median node costs no more than among 600 |

The two clusters took 192 core-hours.
