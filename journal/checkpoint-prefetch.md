# Sending most of a checkpoint before it is due

## Problem

At a given depth, the rate is the depth over the time from an ancestor's record to a usable result. On 600 real nodes that time was
[1.95 s](where-the-time-goes.md#the-token), and the download was its largest part besides training: 0.45 s, and 1.0 s behind 20 Mb/s.

## Options

Simulated with `simulate_data_plane` on 240 sites (`create_scenario --sites 240 --sites-per-region 40 --adapter-mb 16 --train-ms 500 --private --publish-interval-s 120`) at depth 48,
without a CPU limit, in two windows of 14 s after 20 s. A cohort is a third of the depth there, as at depth 100. Each row is one run, with the first row's code and one change.

| | Saved updates a second | Ancestor to start, ms: all; behind 20 Mb/s | Mean age | MB an update |
|---|---|---|---|---|
| With [the running sum](running-sum.md) | 33.9, 33.8 | 395; 800 | 55.9, 53.4 | 5.8, 5.9 |
| Cohorts of 8 instead of 16 | 34.6, 33.4 | 365; 795 | 59.9, 56.5 | 6.1, 6.4 |
| Chunks of 60 instead of 192 kB | 31.1, 33.9 | 375; 770 | 55.1, 53.9 | 5.8, 5.9 |
| A prefetch | 37.6, 38.9 | 298; 477 | 52.9, 53.6 | 6.7, 6.7 |
| A prefetch, and then two groups of 8 | 38.3, 38.3 | 284; 498 | 53.5, 52.8 | 6.8, 6.9 |
| A prefetch, and then four groups of 4 | 38.9, 36.6 | 274; 498 | 55.5, 57.4 | 7.1, 7.3 |
| **A prefetch, and then a faster tree** | **38.6, 38.5** | 268; 481 | 52.5, 52.0 | 6.7, 6.7 |
| The same with about half the lead | 38.4, 37.6 | 296; 590 | 58.4, 55.2 | 6.6, 6.7 |

**A wrong guess:** smaller cohorts were to gain a tenth, because a cohort's first site has only five sixths of the depth. They gained nothing, with or without a prefetch.
Their trees have more links for each site, and more sites passed.

[An earlier entry](rounded-checkpoints.md#not-built) rejected two stages because together they are no smaller than one. That is true, and they are half as large again. But only the second is in the turnaround.

## Decision

About one download before a cohort is due, its acceptor sends it the rounded weights of that moment, without a notice. When the cohort is due, it gets the difference from those: 0.6 MB instead of 1.2 to 1.8.
The visit's weights are the record's, rounded as before, so nothing learns less. The prefetch is the base for the next round.

- **The floor is about one bit a weight.** A weight changes its rounded value with a probability of a quarter, although 50 updates move it by a third of the rounding step. Leaving out the
  small changes would shrink the message, but would bias the weights toward the prefetch, which makes them older. It was not built.
- **It is sent only where it can help.** The depth must limit the rate, a turnaround must be at least 1.5 visits, and the links that cohorts share must have room. With 24 sites whose links were all full, 40 updates took
  6.7, 7.0 and 7.6 s with it, and 6.4, 5.9 and 7.7 s without. So long visits, a region behind one slow link and a walk that the token or the CPUs limit get none.
- **A checkpoint waits for a prefetch that it overtakes.** Asking again at once would add a download whenever a link is congested.
- **It needs no protocol level.** A site asks for it with an appended field, which an acceptor of 0.6.0 ignores.

## With a cost of CPU time

The same simulation with `--cpu --cost job_byte_s=5e-9`, one run each: 28.6 and 29.5 updates a second without the prefetch, and 32.2 and 35.1 with it. An update took 5.5 to 5.9 and 6.6 to 6.9 MB.

**On 120 real nodes at depth 28 it gained nothing.** Cohorts have 8 sites there. Three alternating pairs on 32 cores, with `time_turnaround`; the host was slow in the second and the third. Each cell is without and with it.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Updates a second | 17.8, 17.9 | 11.9, 11.7 | 14.0, 13.4 |
| Download, ms | 291, 158 | 357, 229 | 301, 189 |
| Sum, rounding and encoding, ms | 155, 229 | 480, 646 | 388, 498 |
| An acceptor's compute jobs, ms an update | 7.4, 10.3 | 12.4, 18.7 | 14.5, 19.4 |
| MB an update | 5.7, 6.6 | 5.5, 6.3 | 5.8, 6.1 |

The download fell as simulated, and the acceptors lost that time again. Their jobs are [several times dearer](running-sum.md#what-failed) than I had measured, and the prefetch doubles their number for each cohort. So it is now sent only to cohorts of 16 or more,
which need half as many jobs for an update, or fewer. On 600 real nodes at depth 100, the download took 214 ms with it, against 446 in an earlier run without. **Its gain in rate there is simulated only:** that run was limited by the token.
It also showed that twice the planned time between updates was too lax a sign that the depth is the limit. The ratio is now 1.4.

## The tree

Modeled on the links of `consortium-private.json`, with shared uplinks: 0.6 MB in chunks of 96 kB, for 18 cohorts of 32.

| | Arrival, ms: mean; p95 of the sites with 100 Mb/s or more | Links a site | CPU, ms |
|---|---|---|---|
| [Few links](bulk-trees.md) | 173; 280 | 1.25 | 3.7 |
| **A lower cost of a link, and a higher one of depth** | 138; 172 | 1.46 | 3.8 |
| A new search for each site, which counts the branches that share an uplink | 130; 142 | 1.56 | 41 |
| The same without a cost of links | 124; 131 | 1.90 | 47 |

Only the difference takes the faster tree. The 20 Mb/s links alone make a mean of about 70 ms.
