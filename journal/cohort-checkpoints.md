# One checkpoint for each cohort

Later entries add [rounding](rounded-checkpoints.md), [shorter trees](bulk-trees.md) and the work on [small depths](small-depths.md).

## Problem

In 0.5.0 every site that trained ahead of the token also followed every diff, from before its visit
until its save. So the cost of an update grew with the depth, and the depth was capped at 24.

`benchmarks/handoff/simulate_data_plane.py` runs the shipped engine on a scenario's 600 sites and
links, with private visits, readers and versions, and counts by kind of message. It has no CPU
limit. All figures here are from it unless they say otherwise, each from one deterministic run.
Before the change, over 120 s with one version:

| Depth, visit | Updates a second | Sites computing | MB an update | Frames |
|---|---|---|---|---|
| 0, 0.5 s | 1.6 | 0.9 | 17.9 | 4,082 |
| 8, 0.5 s | 11.2 | 6.8 | 18.9 | 1,025 |
| 24, 0.5 s | 22.5 | 13.7 | 24.6 | 916 |
| 24, 10 s | 2.2 | 25.0 | 22.3 | 2,655 |

At depth 24, pushed diffs took 10.7 MB. Fetched weights took 11.7 MB, because each site fetched for
itself, over three or four links, and slow sites fetched twice.

The sum of many diffs is far smaller than the diffs. Measured on one core with Gaussian deltas:

| | 16 MB adapter | 84 MB |
|---|---|---|
| One diff | 0.15 MB | 0.34 MB |
| The sum of 32, 128, 600, 3,000 diffs | 1.6, 2.1, 2.7, 3.3 MB | 6.4, 9.2, 12.1, 15.2 MB |
| Complete weights | 3.4 MB | 17.6 MB |
| Applying one diff, with both hashes | 20 ms | 81 ms |
| Applying 32 as one sum, and the linear hash | 48 + 8 ms | 176 + 44 ms |
| Encoding, decoding a sum | 13, 15 ms | 77, 66 ms |

One sum for each visit is the floor for exact weights. What remains to be saved is the number of
links that it crosses.

## Design

A site asks one acceptor for its weights a few seconds before it needs them. The acceptor holds
the request, and answers all sites of a cohort together: it sums the logged diffs, checks the result
against the record, encodes one delta, and sends it on one tree.

- **Sites pull.** The first plan had acceptors push to whoever the tour named. They would have had
  to agree on who sends, and to guess each site's base and whether it was still busy. A request
  carries all of that, and a timeout at the site handles most failures. Sites learn where
  the token is from the certificates of the witness rounds, so no notice had to be added.
- **No mutable array.** The plan was one array to which acceptors add each diff. Summing a batch in
  a scratch array and applying it to immutable pages costs the same 1.2 ms a diff, plus 20 ms a batch,
  and no job on another thread can see a half-applied state. An acceptor sums every 64 diffs, or every 16 while
  it holds requests.
- **Cohorts are aligned blocks of the tour,** a power of two of at most a third of the depth. Greedy
  batches would drift by N mod size in every round, and lose their common base.
- **A slow site joins an earlier cohort.** How much earlier comes from its measured turnaround, which
  includes its link, so there is no second rule for slow links. While the token is slower than the
  depth allows, it stays with its neighbors.
- **Versions need nothing of their own.** A holder stages the record's linear hash without having the
  weights, and acceptors rebuild that step from their logs. A BLAKE3 name in the record would have
  needed a round trip to an acceptor, and would differ from the ledger's hash for the same step. The
  ledger holds the BLAKE3 hash of every diff, and a snapshot carries that of its weights.
- **Depth 0 is unchanged.** Its critical path is the streamed diff, which no acceptor can relay as fast.

## Results

At `6f0191f2`, together with the [tour](tour.md) and the [log of diffs](diff-log.md). The rates
come from all three, and the column of checkpoints is this change alone:

| Depth, visit | Window | Updates a second | Sites computing | MB an update | Of that, checkpoints | Frames |
|---|---|---|---|---|---|---|
| 24, 0.5 s | 120 s, one version | 13.5 | 8.0 | 11.6 | 7.1 | 602 |
| 256, 0.5 s | 12 s of the third round, no version | 100 | 60 | 7.0 | 4.3 | 190 |
| 320, 10 s | 120 s, one version | 23.4 | 255 | 9.1 | 4.8 | 425 |

No visit was dropped. At depth 24, checkpoints replace 22 MB of pushed diffs and fetches, of which
the acceptors' diffs and the version still take 3.5. A version adds 1.9 GB over all links, which would be 0.15 MB an update in the second row.
So 7 MB is about met at 100 updates a second, and missed with long visits, whose short runs within regions need 1.7 links a site.

On 600 real nodes that share 32 cores, the same commit reached 113 and 115 computing sites at depth 320 with 10 s
visits, and 60 in a run whose start was overloaded. The host was 84 to 92% busy, and the token took 98 ms a turn.
Checkpoints arrived 2 to 4 s after their record, and results then waited 17 s for the token.

With 0.5 s visits at depth 128, `7a35fb49` ran for 130 s, alternating with 0.5.0 at depth 24 for 70 s. The
first pair had a contended host. Rates are those of the second half, and the rest covers the start too:

| 600 real nodes | Updates a second | MB an update | Core-seconds | Reads, p99 |
|---|---|---|---|---|
| 0.5.0 | timed out, 6.7, 5.7 | 26.1 | 3.6, 4.3 | 2.0, 2.6 s |
| Now | 7.3, 15.0, 14.6 | 16.1, 12.8, 12.6 | 6.4, 2.4, 2.7 | 8.0, 9.1, 7.0 s |

Checkpoints took 8.3 MB an update there, about twice the simulator's figure for a later round. These runs
covered under three rounds, and half of the checkpoints went to one or two sites. How much is due to those, to the short runs of the
first tour and to larger real deltas is not known. Neither is the cause of the slower reads.

## A tail of diffs at shallow depths

A checkpoint is 0.25 s old when a 1 Gb/s site starts on it, 0.45 s at 100 Mb/s and 1.25 s at
20 Mb/s. With the diffs after it, the weights are 0.1 to 0.2 s old. At a given depth, that time is rate.

| Sites, depth; visits of 0.5 s | With a tail: a second, MB | Without |
|---|---|---|
| 120, 2 | 3.8, 7.5 | 2.7, 7.5 |
| 600, 4, first round | 4.9, 10.7 | 3.8, 10.1 |
| 120, 8 | 8.8, 10.6 | 8.2, 6.9 |
| 600, 16, first round | 11.1, 12.7 | 8.3, 7.4 |
| 120, 24 | 18.5, 12.2 | 15.3, 6.6 |
| 600, 24, 120 s with a version | 15.9, 17.6 | 13.5, 11.6 |

The others are windows of 12 to 16 s without a version. Up to depth 4 the tail is free, because it lets
eight sites share a checkpoint. Above, it buys 7 to 35% of rate for 50 to 85% more bytes, and its
length grows with the rate. In the last row it also raised the mean age from 29 to 42, because more sites on
slow links missed their turn. It is on up to depth 16 (`MAX_TAIL_DEPTH`). Neither design reaches the
rate of 0.5.0 at depths 8 and 24 with such short visits: there, a late site yielded to the next one
and took its turn a moment later, and now the token waits for it or it passes.

## What did not work

- **The nearest acceptor for each region.** A static model gave 1.26 links a site against 1.39. But
  early tours change region at almost every turn, so a cohort of 16 split into groups of 2.3 sites.
  A hash of the cohort now chooses the acceptor, and the groups had 15.9.
- **Each site's best base.** Once a cohort had split, its parts held different checkpoints and stayed
  apart for good: 1.3 sites a delta. Falling back to the published version, which all hold, gave 2.8, and reunites them
  in the next round. A first rule gave any eight sites with a common base their own tree. That too costs more than it
  saves, since the trunk is sent twice, so 87% of a cohort must now hold the base.
- **A test that passed for the wrong reason.** The version of step 0 was listed twice, as published and as
  initial, and so beat every cohort's own base. The test counted it as a previous checkpoint.
- **Better trees.** Joining the nearest site first, with links no slower than the site needs, saves 5% of the
  links in the static model (1.60 against 1.68) for ten times the CPU and later arrivals.
- **A timeout of 1.5 s for all.** On 600 real nodes that share 32 cores, 320 visits started at once, and
  up to 571 timeouts each sent a second copy. The timeout is now half a turnaround.
- **Timeouts as the only handling of a cut link.** The timeout has to allow for a backup link's queue,
  and sites whose data was lost then waited 55 s. Only the acceptor knows the paths, so it now reports a lost one.

## The remaining bottlenecks

**The 84 MB adapter takes about 37 MB an update, and the target was 25.** At depth 320 with 10 s visits, a
window without a version had 32.8 MB: 25.2 for checkpoints and 6.3 for diffs. A version adds about 4.

| | Roofline | Simulated |
|---|---|---|
| Size of a checkpoint | 12.1 MB, from the last round's | 13.5 MB, from the version |
| Links a site | 1.2 with long runs and no slow sites | 1.9 |
| Diffs to seven acceptors and the receiver | 3.6 MB | 6.3 MB |
| Versions, every 120 s at 17 updates a second | 4 MB | 4 MB |

Even the roofline is 22 MB. The sites that start early, a quarter to a third of all, leave holes in their own
cohort's tree and are far from the one that they join. Their levels and the acceptors change between rounds, which loses
the newer base.

The large lever is not exact: rounding a checkpoint to multiples of 3 or 5 grid steps saves 1.6 or 2.3 bits
a weight, or 34 and 50% of those 12.1 MB (calculated). The error has the variance of 12 or 36 of that
adapter's updates, and the weights are 320 updates stale anyway. It is not built: a site could no longer check
its weights against the ledger, and the effect on learning has not been measured.

**Gray machines.** With 120 sites at depth 48 and 2 s visits, the rate in three windows of 12 s after the
fault, as a share of the window before:

| Fault (`--fault`) | |
|---|---|
| An acceptor is killed | 94, 105, 93% |
| The best-connected site's fastest link has 1/50 of its rate | 95, 96, 100% |
| An acceptor's disk is 300 times slower | 73, 87, 93% |
| All links of an acceptor have 1/50 | 85, 92, 37% |
| All links of the best-connected site have 1/50 | 52, 65, 73% |

No visit was dropped. The last two miss the target of 95%, because trees follow declared rates and keep
using the site as a relay. The simulator lets control messages overtake, so its congestion monitor
sees nothing. Paths need measured throughput.
