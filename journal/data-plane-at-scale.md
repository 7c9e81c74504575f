# The data plane on 600 real nodes

All figures are measured, with one process per site on one host of 32 cores (AMD EPYC, 128 GiB) that ran nothing else.
The host is a virtual machine. "CPU wait" is the time that its CPUs waited for physical ones during a run, start
included. A cell lists the runs in order. The runs are shorter than the scenarios. Those of the first three sections published no version, so
they lack the bytes and CPU of spreading one. Figures for a whole run include the start of the walk and
the visits still running at its end. No run that finished reported a violation or a second epoch.

## Long visits, first measurement

    parallax bench scenarios/fleet-long-visits.json --lookahead-depth 320 --duration-s 170 --output results
    python -m benchmarks.handoff.token_times results scenarios/fleet-long-visits.json --from-s 85

This series has no baseline: by mistake release 0.5.0 was also given depth 320, which it refuses.

| | `6f0191f2` | target |
|---|---|---|
| CPU wait, s | 94, 4, 2 | |
| sites computing, second half | 60, 115, 113 | 200 |
| sites computing, whole run | 30, 93, 87 | |
| saved updates a second, second half | 5.4, 10.0, 10.0 | about 17.4 |
| bytes per update, MB | 24.1, 15.6, 16.9 | |
| core-seconds per update: nodes | 6.29, 1.94, 2.07 | |
| trainers | 2.54, 1.01, 0.98 | |
| host busy, % | 92, 86, 84 | |
| memory, GB | 62, 67, 77 | |
| read p99, s | 9.7, 8.9, 8.3 | |
| reads answered, % | 87.8, 98.1, 93.5 | |
| `fetch_timed_out` events | 571, 49, 294 | |

In the second and third run a slot took 98 ms: 56 to 60 ms for the token's path, 35 ms between the token's arrival
with a ready result and the proposal, and at most 6 ms of waiting for a result. Results waited 17 s for the token, so
the token limited the rate, and a greater depth would not raise it. 200 sites need a slot of 57 ms.

A wrong guess: the 35 ms looked like a full window of uncommitted records. That window is 128 records, and even a save
takes only 2.1 s, or 21 slots.

The first run saved almost nothing for 80 s. Visits started 22 s after their ancestor and overran by 26 s, and there
were five membership records without a fault. The likely cause is that 320 sites fetch weights and start trainers at
once. In the third run two trainers were killed, for a cause that was not captured.

## Short visits

    parallax bench scenarios/consortium-private.json --lookahead-depth 128 --duration-s 130 --output results
    python -m benchmarks.handoff.token_times results scenarios/consortium-private.json --from-s 65

Release 0.5.0 (`b26e702`) ran alternately with `--lookahead-depth 24 --duration-s 70`. Its first run had not ended
after 300 s. Its runs had more CPU wait than the last two of `7a35fb49`, which favors the latter.

| | 0.5.0 | `7a35fb49` | target |
|---|---|---|---|
| CPU wait, s | 2,822, 713, 186 | 1,356, 3, 19 | |
| saved updates a second, second half | none, 6.7, 5.7 | 7.3, 15.0, 14.6 | 25 |
| the same, whole run | none, 6.7, 5.4 | 3.9, 11.8, 11.0 | |
| bytes per update, MB | none, 26.1, 26.1 | 16.1, 12.8, 12.6 | 7 |
| core-seconds per update | none, 3.6, 4.3 | 6.4, 2.4, 2.7 | 1 |
| read p99, s | none, 2.0, 2.6 | 8.0, 9.1, 7.0 | 0.5 |
| read median, s | none, 0.43, 0.65 | 1.03, 0.38, 0.45 | |
| reads answered, % | none, 100, 100 | 95.3, 99.0, 98.3 | |
| dropped visits, % | not reported | 89, 0.4, 0.4 | 1 |
| memory, GB | none, 38, 37 | 53, 59, 50 | |

Every target but that for dropped visits is missed, and the tail of the reads is worse than in 0.5.0. In the second and third run:

- Almost nothing was saved in the first 20 s.
- A slot took 61 to 63 ms: 42 ms for the token's path and 18 ms until the proposal. Results waited 5 to 6 s for the
  token. 25 updates a second need a slot of 40 ms.
- The host was 83 to 95% busy, which is about 1.9 core-seconds per update in the steady state. Over a whole run, nodes
  took 1.3 to 1.5 and trainers 0.8 to 0.9. The median node took 2.1% of a core, which makes 12.5 cores for 600. So CPU
  alone would cap this host near 17 updates a second, unless much of it is independent of the rate. The runs do not
  show how much of the slot is due to the busy host.
- Checkpoints (`DeltaChunk`) took 8.3 MB per update, staged diffs 3.3 MB and whole weights 0.8 MB. A checkpoint went
  to 10 or 11 sites on average, but half of them went to at most 2. The bytes are from the second run: the third
  run's report had no counters by message, for an unknown reason.

The first run shows a starved host. Almost nothing was saved for 60 s, with 155 fetch timeouts and 78 trainer failures.
Its share of dropped visits counts only visits that started earlier than the longest wait for a save before the end, so
it weights that phase heavily. Those visits were charged all the same.

## Long visits, after the first fixes

`d71f9a54` raises a fixed depth gradually, waits longer for a checkpoint and has longer runs within a region. These
changes were not timed separately. Release 0.5.0 ran alternately on the same scenario file, with
`--lookahead-depth 24 --duration-s 60`. It reaches its limit of 24 sites within the first half of that time.

    parallax bench scenarios/fleet-long-visits.json --lookahead-depth 320 --duration-s 160 --output results
    python -m benchmarks.handoff.token_times results scenarios/fleet-long-visits.json --from-s 80

| | 0.5.0 | `d71f9a54` | target |
|---|---|---|---|
| CPU wait, s | 237, 18, 13 | 105, 79, 20 | |
| sites computing, second half | 24, 24, 25 | 31, 102, 104 | 200 |
| sites computing, whole run | 18, 18, 18 | 20, 71, 70 | |
| saved updates a second, second half | 2.0, 2.0, 2.2 | 2.9, 9.3, 9.7 | about 17.4 |
| bytes per update, MB | 22.0, 22.2, 22.3 | 45.5, 17.6, 17.9 | |
| cores in use | 12.5, 11.3, 10.9 | 22.3, 25.1, 24.5 | |
| memory, GB | 29, 28, 28 | 60, 52, 68 | |
| read p99, whole run, s | 0.86, 0.65, 0.42 | 9.3, 4.7, 8.4 | |
| read p99, second half, s | 0.43, 0.30, 0.39 | 10.3, 2.9, 2.5 | |
| read median, second half, s | 0.12, 0.11, 0.11 | 0.69, 0.51, 0.38 | |
| reads answered, % | 100, 100, 100 | 97.7, 98.6, 99.8 | |
| dropped visits, % | not reported | 2.6, 0, not computed | 1 |
| `fetch_timed_out` events | | 16, 1, 0 | |

The figures of 0.5.0 for the second half, and all those for reads in it, were counted from `events.jsonl` and
`history.jsonl`.

- The fetch timeouts are nearly gone, but the rate did not rise. The first series ran on another host and 10 s longer,
  so the fall from 114 to 103 sites is no evidence of a loss.
- A wrong guess: longer runs within a region were modeled to cut a hop's link delay from about 30 to 10 ms. In the second
  and third run the token's path still took 54 to 55 ms, and a slot 100 to 104 ms. Results waited 15 to 17 s for the token.
- Reads are slower than in 0.5.0 after the start too.
- The first run stalled repeatedly without a fault: its saves a second in each 20 s were 0, 0, 0, 3, 0, 4, 6 and 1.
  A pass took 1.9 s on average, a save 4.3 s, and three trainers failed. The cause is unknown. The host was 70% busy
  on average, and the CPU wait was near that of the second run.

## Later comparisons

From here on a run is summarized by

    python -m benchmarks.handoff.summarize_bench scenarios/NAME.json results --lookahead-depth D --duration-s T

which measures release 0.5.0 when given `--parallax`. The two alternate, and 0.5.0 runs first and shorter. Before the first
run, 90 GB of the host's memory were written once, because the first run on a fresh virtual machine had always been the worst.

### Depth 0

`consortium-private`, 100 s for 0.5.0 and 160 s for `460da1db`. Only the latter is long enough to publish a version.

| | 0.5.0 | `460da1db` | target |
|---|---|---|---|
| CPU wait, s | 23, 12, 2 | 19, 4, 21 | |
| share of the ceiling, % | 91.0, 90.5, 91.0 | 87.8, 87.8, 88.8 | 90 |
| the same, second half | 92, 91, 91 | 90.6, 90.0, 89.4 | |
| updates a second, first 20 s | 1.3, 1.3, 1.3 | 1.1, 1.1, 1.1 | |
| overhead per handoff, mean, ms | 53, 56, 51 | 75, 71, 66 | |
| overrun of a visit, ms | 0.2, 0.2, 0.2 | 3.2, 3.7, 3.7 | |
| bytes per update, MB | 11.7, 11.4, 11.3 | 18.2, 17.7, 17.9 | |
| cores before the version; while it spreads | 10 | 9; 18 to 21 | |
| read median, s | 0.11, 0.11, 0.10 | 0.12, 0.11, 0.11 | |
| read p99, s | 0.22, 0.25, 0.21 | 0.54, 0.45, 0.41 | |
| version: staged, last site stored it, published, at s | | 122, 146 to 150, 156 to 160 | |

The target is missed over these short runs. The second half reaches about 90% although it holds the version, so the loss
is in the first half: 85.0, 85.6 and 88.1%. [The start of the walk](token-hop.md#depth-0) was examined afterwards. The first version costs the host about 450
core-seconds: 48 evaluations of 8 to 10 s each, and a conversion at every site. All reads were answered.

### The default depth, from step 0

`consortium-private` with `--lookahead-depth auto`, 185 s for `2df3b7c2`. Release 0.5.0 ran for only 40 s, in which its
`auto` reached 101, 107 and 109% of the ceiling. The first two runs were killed at a limit of 285 s while they
checked their history, so they have no report, and nothing is known about their violations or reads.

| `2df3b7c2` | Run 1 | Run 2 | Run 3 | target |
|---|---|---|---|---|
| CPU wait, s | 66 | 32 | 55 | |
| share of the ceiling, whole run and second half, % | 510, 567 | 540, 576 | 715, 884 | 1,000 |
| updates a second from 120 to 140 s | 17.3 | 16.5 | 18.4 | |
| from 140 to 160 s, and from 160 to 180 s | 4.9, 0.1 | 5.4, 0 | 7.9, 15.8 | |
| core-seconds per update | 2.6 | 2.4 | 1.8 | 1.5 |
| bytes per update, MB | | | 9.1 | 12 |
| version: staged, published, at s | 133, never | 133, never | 134, 183 | |
| `fetch_timed_out` events | 253 | 135 | 0 | |

In two runs the walk stopped while the first version spread, with all 32 cores busy and links that failed their
handshakes. The third had no violation and dropped no visit. It answered all reads, with a median of 0.16 s and a p99 of 1.2 s. Its
rate was still rising with the depth. Checkpoints took 4.9 MB per update and staged diffs 2.1 MB. Nodes took 1.11
core-seconds, trainers 0.36, inference and evaluation 0.20, and proxies 0.13. In the second half a slot took 61 ms: 17 ms
for the token's path, 6 ms of waiting for a result and 22 ms until the proposal.

### Short visits at depth 128

`consortium-private`, 185 s for `cfc375ef`, and 40 s at depth 24 for 0.5.0.

| | 0.5.0 | `cfc375ef` | target |
|---|---|---|---|
| CPU wait, s | 63, 7, 16 | 7, 59, 6 | |
| updates a second | 6.1, 6.1, 6.2 | 1.2, 1.1, 19.4 | 25 |
| the same, second half | 6.6, 6.6, 7.2 | 0, 0, 20.7 | |
| bytes per update, MB | 25.5, 24.3, 24.3 | 45.3, 46.7, 6.7 | 7 |
| core-seconds per update | 4.7, 4.7, 4.7 | 26, 29, 1.44 | 1 |
| read median, s | 0.41, 0.43, 0.48 | 1.4, 1.3, 0.28 | |
| read p99, s | 2.2, 2.1, 2.3 | 10.5, 10.5, 3.1 | 0.5 |
| reads answered, % | 100, 100, 100 | 55, 49, 100 | |
| dropped visits, % | | not computed, 2.9, 0 | 1 |

No run had a violation. In the first two the walk stopped for good within 40 s, before any version. Nodes took 29 cores,
and advertisements were the commonest frame by a factor of 4 to 6. So a version was only one trigger of
[this overload](bugs/advertisement-overload.md), which was addressed after both series.

The third run held 27 to 28 cores, and saved 8, 17, 25, 23, 20, 20, 24, 13 and 25 updates a second in each 20 s. Nodes took
0.93 core-seconds per update and trainers 0.38. The median node took 2.4% of a core, which makes 14 cores for 600, and
advertisements were the commonest frame here too. A slot took 42 ms. The tail of the reads is now the wait for the version's
confirmation, with a p99 of 2.6 s, while the first token had one of 0.55 s. Why the confirmation waits was not examined.

That run staged no version, although one was due at 120 s. The walk's clock is the likely cause. Under lookahead a site
sees no earlier record, so a hop adds only its declared delay and the holder's time, and the waits in queues are lost.
The first version was staged at 122 s at depth 0, and at 133 s under `auto`. It was [fixed later](walk-clock.md).

### Long visits at depth 320

`fleet-long-visits`, 190 s for `67933dd0`, which limits advertisements. Release 0.5.0 ran for 50 s at depth 24, which is
too short for the 24 sites that it reached above.

| | 0.5.0 | `67933dd0` | target |
|---|---|---|---|
| CPU wait, s | 15, 28, 5 | 34, 17, 336 | |
| sites computing, second half | 20, 20, 19 | 217, 229, 203 | 200 |
| sites computing, whole run | 17, 17, 17 | 157, 177, 144 | |
| updates a second, second half | 1.7, 1.7, 1.7 | 19.0, 20.5, 17.8 | |
| slot, second half, ms | | 51, 48, 55 | |
| bytes per update, MB | 22.3, 23.0, 22.4 | 6.0, 5.2, 6.0 | |
| core-seconds per update, second half | 7.3, 7.3, 7.6 | 1.42, 1.38, 1.57 | |
| memory, GB | 28, 28, 28 | 94, 83, 89 | |
| read median, s | 0.11, 0.12, 0.11 | 0.24, 0.23, 0.40 | |
| read p99, s | 0.69, 0.70, 0.64 | 1.9, 1.2, 2.1 | |
| reads answered, % | 100, 100, 100 | 99.2, 99.7, 100 | |
| `fetch_timed_out` events | 0, 0, 0 | 135, 137, 115 | |
| version staged, at s | | 171, 161, not by 190 | 120 |

No run had a violation, dropped a visit or stopped. The second half has 200 sites, but **no run published a version**, which the
target requires. The first two kept 18.5 and 20.6 updates a second from 160 to 180 s, when their version had begun to spread.
The host was at 27 to 28 cores, and results waited 3 to 5 s for the token. The 21 reads without an answer had status 503.
Their cause was not captured, nor was that of the fetch timeouts.

### The default depth, after the limit on advertisements

One run of `6e68e2cb`, `consortium-private` under default settings for 240 s. It had no baseline, and ran on another
host, with 32 Intel Xeon cores, beside a few small tests. So it does not compare with the series above.

- It reached 1,200% of the ceiling, and 1,610% in the second half. That is 20 and 26.6 updates a second.
- In each 20 s it saved 4, 10, 12, 15, 18, 22, 25, 21, 25, 28, 30 and 30 updates a second.
- An update took 7.9 MB and 1.06 core-seconds. In the second half a slot took 33 ms.
- The version was staged at 130 s and published at 196 s. The walk did not stop.
- Of 2,394 reads, 6 were refused with status 503. The median was 0.12 s and the p99 0.54 s.
- It had no violation and no dropped visit, and 123 `fetch_timed_out` events.

## Release 0.6.0

The method is that of the last section. The manual has the main figures [of depth 0](../docs/benchmarks.md#600-sites).
Except at depth 0, release 0.5.0 ran for a shorter time and
spread no version. Fixes that landed after `392e7b6a` were not measured.

### Main figures with lookahead

These are measured, with one real process per site on a virtual machine with 32 AMD EPYC cores and 128 GiB. The adapter
has 16 MB, and privacy and readers are on. A cell lists three runs in order, and [testbed.md](../docs/testbed.md) defines the figures.
They cover the whole run, with the start of the walk and one version. No run had a violation or dropped a visit.
A fixed depth shows capacity, not learning.

    python -m benchmarks.handoff.summarize_bench scenarios/consortium-private.json results --duration-s 200

| | Default settings, from step 0 | `--lookahead-depth 128` | `--lookahead-depth 320` |
|---|---|---|---|
| Scenario, visit | `consortium-private`, 0.5 s | `consortium-private`, 0.5 s | `fleet-long-visits`, 10 s |
| Commit, duration | `392e7b6a`, 200 s | `4251fbb8` with patches, 200 s | `392e7b6a`, 190 s |
| Updates a second | 12.6, 13.4, 13.3 | **19.4, 19.4, 19.5** | 13.4, 12.3, 12.1 |
| Sites computing at once | **7.5, 7.9, 7.9** | 11.6, 11.6, 11.8 | 148, 136, 133 |
| The same, second half | 9.7, 10.3, 10.2 | 10.8, 11.1, 11.4 | **173, 151, 158** |
| MB on all links per update | 8.5, 8.2, 8.4 | 6.6, 6.6, 6.6 | 6.5, 7.4, 7.1 |
| Core-seconds per update | 1.71, 1.56, 1.61 | 1.47, 1.47, 1.45 | 1.9, 2.1, 2.1 |
| Reads answered | all | all | all, 99.1%, all |
| Read p99, s | 1.1, 0.8, 1.1 | 2.1, 1.8, 2.3 | 3.3, 4.5, 2.4 |
| Version due at 120 s is published at, s | 155, 154, 156 | 172, 169, 169 | 187, 197, 193 |
| Memory, GB | 54, 54, 55 | 65, 63, 64 | 92, 92, 85 |

One site computing at once is 100% of the *ceiling*, the same visits back to back. The default depth was still rising when its runs ended.
The middle column was not repeated on the release, and includes [one optimization](#depth-128) that the release lacks.
In the last column, two versions were published only while the nodes were being stopped.

All sites share the cores, which limit the fixed depths. While the same cores download and check a version, the rate falls by about half with
short visits, and for 20 s by up to nine tenths with long ones. The testbed [ranks its processes](../docs/testbed.md#link-shaping), and reads depend on that.

Release 0.5.0 ran alternately, for 40 to 60 s and without a version, at its greatest depth of 24. With short visits it saved 6.3 to 6.6 updates
a second, for 24 to 25 MB and 4.5 core-seconds each. With long visits, 24 to 25 sites computed at once in the second half.

### Depth 0 again

`d79f1dc8` reached 87.4, 89.1 and 89.7% of the ceiling, so **90% is missed**. Release 0.5.0, in equally long runs, reached 88.2, 88.8 and 90.3%.
The CPU waits were 181, 350 and 3 s against 435, 289 and 22 s. A limit of 285 s killed the first two runs of 0.5.0 before their report.

- The first 20 s still saved 1.1 updates a second in all runs, against 1.2 to 1.3. Those 3 or 4 updates are about 1.5 points.
- 15, 0 and 12 of about 1,718 reads were refused, with 138, 76 and 101 fetch timeouts. 0.5.0 had no timeout. A site's request for
  version 0 could overtake its advertisement, which `dd8456b9` fixed. Later series with 16 MB had at most 8 timeouts and no refusal at the start.
- The last site stored the version at 167 to 168 s, against 145 to 147 s, and it was not published in time. `c759c1a3` halved the window of the downloads.

### Depth 128

The measured tree is not in the history. It was `4251fbb8` with the changes that landed as `c759c1a3`, `e393bef9`, `c14be1d6`, `9f948f47` and `3951a8e0`,
and with a version of [poll-scopes.patch](poll-scopes.patch), **which the release lacks**. The changes were not timed separately here.

| | 0.5.0, depth 24, 40 s | Depth 128, 200 s | target |
|---|---|---|---|
| CPU wait, s | 236, 13, 3 | 5, 17, 15 | |
| updates a second | 6.3, 6.5, 6.6 | 19.4, 19.4, 19.5 | 25 |
| the same, from 20 to 120 s | | 23.7, 23.2, 23.3 | |
| the same, from 120 to 160 s | | 12.8, 13.0, 13.3 | |
| bytes per update, MB | 25.4, 23.6, 24.8 | 6.6, 6.6, 6.6 | 7 |
| core-seconds per update | 4.5, 4.5, 4.4 | 1.47, 1.47, 1.45 | 1 |
| read median, s | 0.46, 0.42, 0.41 | 0.32, 0.32, 0.32 | |
| read p99, s | 2.9, 1.5, 2.2 | 2.1, 1.8, 2.3 | 0.5 |
| reads refused | 3, 0, 0 | 0, 0, 0 | |

Only the target for bytes is met. The walk no longer stops, and the version is staged at 122 to 123 s. The host held 28 to 30 cores, so its roofline is
29 / 1.47, or 20 updates a second, and 25 need 1.16 core-seconds. Nodes took 0.91, trainers 0.40, inference 0.10 and proxies 0.07.
The median node took 2.3% of a core, or 14 cores for 600, against 1.1% at depth 0. A version cost about 410 updates.

### The default depth

| | 0.5.0, `auto`, 40 s | `392e7b6a`, 200 s | target |
|---|---|---|---|
| CPU wait, s | 18, 4, 4 | 44, 3, 4 | |
| share of the ceiling, % | 109, 107, 110 | 749, 792, 792 | 1,000 |
| the same, second half | 130, 127, 132 | 972, 1,030, 1,020 | |
| bytes per update, MB | 10.2, 10.1, 9.8 | 8.5, 8.2, 8.4 | 12 |
| core-seconds per update | 6.8, 5.9, 6.2 | 1.71, 1.56, 1.61 | 1.5 |
| the same, second half | 6.2, 5.1, 5.5 | 1.56, 1.44, 1.53 | |
| read p99, s | 0.29, 0.34, 0.25 | 1.1, 0.8, 1.1 | |

The share and the CPU time **miss their targets over 200 s**. The limit is the depth, which rises with the step: the third run saved
3, 9, 10, 13, 15, 17, 13, 12, 21 and 20 updates a second in each 20 s, on 14 to 21 cores before the version. The scenario's full 900 s did not fit the limit of a run.
Two runs had a membership record without a fault, whose slot took about 1 s.

### Long visits with a version

| | 0.5.0, depth 24, 60 s | `392e7b6a`, depth 320, 190 s | target |
|---|---|---|---|
| CPU wait, s | 81, 32, 3 | 24, 83, 40 | |
| sites computing, second half | 24, 24, 25 | 173, 151, 158 | 200 |
| updates a second, from 60 to 120 s | | 21.1, 21.8, 19.7 | |
| from 120 to 140 s | | 13.9, 11.3, 17.3 | |
| from 140 to 160 s | | 7.6, 1.6, 5.8 | |
| from 160 to 180 s | | 10.1, 10.9, 6.5 | |
| an evaluation, median, s | | 15.5, 27.4, 21.0 | |
| bytes per update, MB | 22.2, 22.3, 21.9 | 6.5, 7.4, 7.1 | |
| read p99, s | 1.2, 0.58, 0.56 | 3.3, 4.5, 2.4 | |

**200 sites are missed on one host.** The earlier series had 203 to 229, but its version came 40 s or more late and was never published. From 60 to 120 s
this one has about 220 to 240, derived from its 11 s of work per update. The version then takes 64 to 75 s, with 27 to 31 cores busy.
It lowers the rate for longer than at depth 128, for a cause that was not isolated. Every run had a membership record without a fault.
In the second, 17 reads at 14 sites were refused between 139 and 145 s because no quorum confirmed the published step, and one got no response.

### The large adapter at depth 16

A wrong guess: 125 s were allowed for the start and the check, and 120 s for those of 0.5.0. All six runs were killed at those limits, and only the first of `81b8f653`
had written its report, which has no violation. The other figures are from the events.

| | 0.5.0, 40 s | `81b8f653`, 150 s | target |
|---|---|---|---|
| CPU wait, s | 43, 7, 47 | 44, 17, 33 | |
| sites computing | 9.0, 10.5, 9.8 | 8.0, 8.9, 7.5 | |
| cores in use | 23, 22, 20 | 17, 15, 17 | |
| `fetch_timed_out` events | 0, 0, 1 | 75, 32, 82 | |
| reads answered | | 1,462 of 1,465 | 99.9% |
| read median and p99, s | | 0.75, 5.7 | |
| bytes per update, MB | | 93, about 60 of them whole weights | |

There is no gain at this depth, and the host was half idle. The token waited 0.8 to 1.0 s a slot for a result, and every run had membership records without
a fault, with slots of 5 s. Their cause is unknown. The three refused reads came in the first 7 s, at sites without a version. Most timeouts came
in the first 26 s, from two or three sources. At most 9 of the 48 evaluations finished.

## What remains

1. CPU time: about 1.5 core-seconds per update cap one host near 20 updates a second. About two thirds of it are the nodes'.
2. A version's downloads and 48 evaluations, which share those cores with the walk. Reads wait for the same cores.
3. The first 20 s at depth 0.
4. Changes of acceptors without a fault, most costly with the large adapter. That was [a misreading](acceptor-changes.md) of the membership records.

[Separate machines](separate-machines.md#release-060) show 2,000 sites, the large adapter at its full depth, and the token's greatest rate.
