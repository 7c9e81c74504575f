# Runs at full size after release 0.6.0

## Questions, written before the runs

On 32 cores, 600 nodes stop near 20 updates a second for lack of CPU time, and 2,000 nodes do not fit the memory. So only more machines can answer these:

1. With the running sum, the prefetch of checkpoints and the handoff to a finished site, what keeps `consortium-private.json` below 75 updates a second?
2. Do 2,000 sites at depth 384 still collapse, and what limits them?

At 75 updates a second, 600 nodes need about 100 cores, and the machines should be at most half busy. 2,000 nodes need 230 GB. The estimated need for both is
24 machines of 8 cores and a small one for the readers, for one traced run of each, of about 7 and 4 minutes.

Those runs left a third question, which needs the same number of cores:

3. How does the finished engine compare with release 0.6.0, alternately and three times, on both workloads? Do 2,000 sites keep their rate for 10 minutes, and what do the snapshots of the rounds cost?

Steal moves between machines within minutes, so two groups of 12 machines run the two releases at the same time, and swap after each run. Both groups together then make one traced run.
The 2,000 sites alternate on 24 further machines. The estimate is 45 minutes.

4. How many sites compute with the 84 MB adapter at depth 16, in a run that publishes a version? On 32 cores, the 48 evaluations of that size never ended within a run.
   The estimated need is 6 machines, for the same time.

## Method

The virtual machines have 8 AMD EPYC cores, of speeds that differ by up to a factor of two, and a tunneled network that adds 2 to 3 ms. *Steal* is the time that they waited for a physical core.
[The manual](../docs/scale.md#other-workloads) has the commands and the main figure of each run. This entry has the rest. A cell lists the three runs in order, and no run had a violation.

The runs compare whole releases. Each change's gain by itself is in its own entry, and is mostly simulated. The measured commits precede the last repairs, which act only after faults, and the removal of [the falling depth](depth-under-overruns.md).
The two sets of machines took 396 core-hours.

[Where the time goes](where-the-time-goes.md#after-the-speed-work) answers the first question, and [the token's path](token-serial-path.md#what-stands-in-the-way) the second.

## Default settings

The window starts at step 5,400, and ends at step 14,000 or with the run after about 505 s. Only the first and third runs of `ad4a6429` reached that step.

| | `cd6ee57b` | `ad4a6429` |
|---|---|---|
| Group of machines | A, B, A | B, A, B |
| Steal in the window, of 96 cores | 12.5, 5.9, 9.6 | 6.7, 15.7, 9.1 |
| Updates a second in the window | 33.8, 36.7, 34.2 | 43.8, **30.9**, 36.9 |
| Time until step 5,400, s | 284, 273, 295 | 249, 236, 235 |
| Updates in the whole run | 13,022, 13,795, 12,636 | 16,581, 13,869, 15,130 |
| Mean age in the window | 118, 120, 116 | 103, 105, 105 |
| Passes | 409, 453, 376 | 7, 90, 12 |
| Links for each update | 1.3, 1.3, 1.3 | 1.8, 1.8, 1.8 |
| MB for each update | 6.4, 6.4, 6.6 | 7.3, 7.8, 7.4 |
| Record to `saved`: median; p99, s | 1.3, 1.2, 1.3; 2.9, 2.1, 2.1 | 1.6, 1.6, 1.6; 2.7, 3.2, 2.8 |
| Read p99, s; all were answered | 0.70, 0.53, 0.74 | 0.60, 1.12, 0.87 |

**No gain is shown in the window.** The ranges overlap, and steal orders the runs. The new engine was 19% faster with little steal, 8% with some, and slower with much.
It needs more links, and so probably suffers more from late wake-ups. It is faster in all three pairs while the depth limits the rate, and its updates are younger.
The costs are 15% more bytes, and saves that come 0.3 s later.

## 2,000 sites at depth 384

The window starts at 60 s. The runs lasted 214 to 259 s, except the last of `ad4a6429`, which lasted 668 s and published five versions.

| | `cd6ee57b` | `ad4a6429` |
|---|---|---|
| Steal, of 192 cores | 22, 18, 18 | 19, 19, 18 |
| The slowest 20 s in the window, updates a second | 6.5, 19.3, 0.6 | 31.2, 13.8, 22.8 |
| Record to `saved`, p99, s | 38, 48, 26 | 5.5, 13.1, 5.6 |
| Updates without `saved` | 0, 0, 1,186 | 0, 0, 0 |
| Fetch timeouts | 833, 1,195, 1,407 | 152, 993, 1,869 |
| Read p99, s; all were answered | 4.0, 1.4, 2.3 | 1.0, 1.8, 1.2 |

Release 0.6.0 collapsed again in its third run, and the new engine in none. **The target of 55 is missed.** A slot needs 18 ms for it, and took 26 in the traced run: 9.7 of declared delay, 8.4 more on the path, and 7.4 at the holder.
The idle nodes take 60 cores and wake together, with 83 to a machine. The dip of the second run and the fetch timeouts are unexplained. In the traced run, acceptors held some due requests for 3 to 9 s without computing.
The first 20 s are slow in every run. At its first start each site also announces its guarantee to all others, which took 6 million frames. I did not examine whether that is the cause.

### Why checkpoints were late

One further run of `b8a3ebff`, of 310 s on 24 machines, had `benchmarks.handoff.trace_stalls` in every node. It had 1,206 fetch timeouts, and 1,159 of them were for checkpoints, in about 25 bursts of one cohort each.

| What the acceptor was doing | Cause |
|---|---|
| Nothing, for up to 14 s | It had reported a lagging log and got no more diffs, but [kept its requests](bugs/lagging-acceptor-held-its-requests.md) |
| Waiting for one diff or one record, while later ones arrived | Its relay was busy. It then [fetched complete weights](bugs/late-log-fetched-complete-weights.md) |
| Summing, for 1 to 5 s | Its machine was 80% busy, and its threads also checked diffs and replayed the log for such fetches |

Sites reported a lag 16 times. Most had [joined the log 7 to 10 s before](bugs/joining-log-was-taken-for-slow.md), as a learner or after an earlier report. Four of the seven changes of acceptors replaced such a site.
The dip at 280 s was one machine that stalled until its links timed out. Garbage collections took up to 0.45 s at an acceptor, three times over 0.25 s, and explain none of the bursts.
One run of `b5633374` with those repairs, of 246 s and with 21 cores of steal, had 535 timeouts and 4 reports of a lag. No acceptor without a log held a request for 2 s. **Its rate was no higher,** at 34 updates a second.
Two thirds of the remaining timeouts came after the checkpoint's notice, so its chunks were queued on their way. Where they waited was not traced. The others came from a busy acceptor that was summing.
The simulator was of no use at this size: 10 s of 2,000 sites took it 12 minutes and 16 GB.

## 84 MB at depth 16

The window starts at 70 s, and the runs lasted 203 to 283 s. All but the first of `cd6ee57b` published a version.

| | `cd6ee57b` | `ad4a6429` |
|---|---|---|
| Mean age | 14.3, 14.4, 14.8 | 14.9, 15.7, 15.4 |
| A finished result waits for the token, s | 8.1, 5.4, 5.1 | 1.4, 1.3, 1.2 |
| Reads refused, of about 2,600 | 43, 2, 0 | 0, 1, 0 |
| Read p99, s | 8.6, 6.6, 7.8 | 4.6, 5.4, 8.9 |

**The target of 14 is missed by up to a tenth.** A visit starts 0.8 s after its ancestor, and its result waits 1.3 s. The runs lie in the first round, in which no site's speed is known, and a version's evaluations
saturated single machines for a fifth of the samples. Reads take seconds in both releases.

## The two designs for backups

`ad4a6429` at depth 100, on the two groups of 12 machines, from 30 to about 100 s.

| | Diffs | [Snapshots](round-snapshots.md) |
|---|---|---|
| Steal, cores | 7.9, 11.9, 10.4 | 13.9, 11.5, 15.0 |
| Updates a second | 31.7, 35.1, 38.4 | 32.3, 32.5, 31.3 |
| MB for each update | 6.9, 6.4, 6.6 | 7.0, 7.0, 7.3 |
| Record to `saved`: median; p99, s | 1.6, 1.4, 1.2; 2.9, 2.5, 2.0 | 1.6, 1.7, 1.5; 3.1, 3.3, 2.6 |

The snapshots' median rate is 8% lower, with more steal. That is well under the fifth that the safer design may cost, so it stays the default.

## On 32 cores

| Behind a slow link | `cd6ee57b` | `a91c068a` |
|---|---|---|
| The machine's wait for its host, core-seconds | 475, 13, 3 | 90, 4, **2,316** |
| Updates a second | 4.1, 5.7, 4.4 | 8.5, 9.6, **1.4** |
| Record to `saved`: median; p90, s | 2.0, 2.2, 2.0; 3.5, 14.7, 5.3 | 2.2, 2.1, 3.1; 3.3, 3.0, 6.6 |
| MB for each update | 21, 20, 27 | 17, 17, 32 |
| Read p99, s | 2.2, 1.1, 1.1 | 1.2, 1.1, 4.8 |

The third run of `a91c068a` lost a quarter of its CPU time to the host, and was not repeated. Its rate fell much further than that.
**The p99 of 5 s is missed.** The simulator gives [3.1 s](saves-behind-a-slow-link.md). Only summaries of the real runs were kept, so I do not know which saves were the slow ones.

[Churn](ready-sites-first.md) and the [reboot](reboot-of-all-sites.md) are in their own entries. The churn runs lasted 240 s of the scenario's 360. Two updates in their three runs got no `saved` from a running receiver, which is unexplained.
An earlier run of `d8e0f607` under a sampling profiler had a violation of P5, because one node froze. That is probably [a deadlock of CPython 3.11](https://github.com/python/cpython/issues/106883), against which the profiler now guards.

## The release on 32 cores

Release 0.6.0 and the release's engine ran alternately, 0.6.0 first, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. There was no warm-up, and no run was left out or had a violation.

### From step 0 with the defaults

[The manual](../docs/scale.md#default-settings) has the command and the main figures.

| `consortium-private`, 200 s | `cd6ee57b` | `8f5ea7fb` |
|---|---|---|
| The machine's wait for its host, core-seconds | 19, 92, 24 | 19, 54, 23 |
| Updates a second, second half | 16.5, 15.4, 17.0 | 19.2, 17.3, 20.1 |
| Busy cores, second half | 24.7, 24.5, 24.5 | 27.2, 27.0, 27.2 |
| Mean age | 42, 41, 41 | 40, 39, 41 |
| Passes | 38, 37, 27 | 1, 1, 2 |
| Links for each update | 1.6, 1.6, 1.6 | 2.5, 2.6, 2.5 |
| MB for each update: diffs | 4.5, 4.7, 4.7 | 4.9, 5.0, 4.8 |
| The same: snapshots of rounds | none | 0.47, 0.46, 0.40 |
| The busiest node, % of a core | 27, 28, 29 | 32, 32, 32 |
| Read median in the second half, ms | 199, 210, 186 | 223, 250, 214 |
| Record to `saved`: median; p99, s | not reported | 1.7, 1.7, 1.7; 4.1, 3.5, 3.9 |
| Fetch timeouts | 1, 2, 0 | 0, 3, 0 |

**The median rate is 25% higher,** and the ranges do not overlap. The depth rises with the step, so a faster start compounds. These runs therefore say nothing about the steady rate, for which [separate machines](#default-settings) showed no gain.
**The costs** are 8% more bytes for each update, and a median read that takes 12 ms longer, on a machine that is busier. No run dropped a visit.

### Under churn

Both releases ran the new release's `fleet-churn.json` at depth 256 for 240 s, and its `summarize_computing` read the events of both.

| | `cd6ee57b` | `9a23e740` |
|---|---|---|
| The machine's wait for its host, core-seconds | 39, 5, 8 | 7, 45, 7 |
| **From 60 to 240 s** | | |
| Sites computing | 107.1, 106.8, 116.1 | 218.3, 217.2, 215.4 |
| Updates a second | 6.2, 6.2, 6.7 | 12.2, 12.0, 11.9 |
| Mean age | 248, 251, 240 | 263, 265, 263 |
| A finished result waits for the token, s | 27.0, 24.4, 22.4 | 3.7, 3.7, 4.0 |
| The longest slot, s | 22.6, 12.3, 14.8 | 5.9, 4.4, 4.4 |
| Regenerations of the token | 1, 0, 0 | 1, 1, **3** |
| Links for each update | 1.3, 1.3, 1.3 | 3.0, 2.9, 2.8 |
| **The whole run** | | |
| Dropped visits, % | 1.2, 1.7, 1.5 | 0.9, 0.8, 0.8 |
| MB for each update | 6.6, 7.1, 6.4 | 6.1, 6.4, 6.4 |
| Core-seconds for each update | 3.2, 3.0, 2.9 | 1.9, 2.0, 2.0 |
| Memory, GB | 53, 58, 59 | **72, 71, 71** |
| Read median, ms; p99, s | 105, 103, 104; 1.2, 0.9, 1.0 | 113, 127, 122; 0.7, 1.0, 0.8 |
| Reads without a response; refused, of about 2,390 | 87, 87, 87; 3, 3, 3 | 87, 87, 87; 3, 3, 3 |
| Updates without `saved`, by receiver: running; isolated or stopped | not reported | 0, 0, 0; 1, 1, 3 |

**Twice as many sites compute.** The costs are a quarter more memory and more regenerations, and neither was examined. The failed reads are equally many in every run, so they probably follow the scenario's faults.
[An earlier series](ready-sites-first.md#results) had 226 to 231 sites at `4d47fc66`, against 120 to 139. Both releases are lower now, so these runs cannot say whether the later fixes cost the 5%.
