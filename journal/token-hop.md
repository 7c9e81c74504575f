# The token's hop

## The problem

On 600 real nodes a slot took 62 to 100 ms, while finished results waited 5 to 17 s for the token ([data plane at scale](data-plane-at-scale.md)).
The links' model allowed about 8 ms. 25 updates a second need 40 ms, and 200 computing sites 57 ms.

## Where a slot went

`benchmarks/handoff/trace_token.py` follows each proposal from link to link, and reads the holder's CPU time, run-queue time and page faults.
The runs on real nodes below are **single runs** of 300 nodes in 6 regions, on 16 cores of a shared Intel host, with a 16 MB adapter. The cores were 89 to 99% busy.
The scenarios come from `create_scenario.py --sites 300 --sites-per-region 50 --adapter-mb 16 --private`. Cells are milliseconds a slot: mean, and median.

| | `9a088db9`, 10 s visits, depth 160 | `9a088db9`, 0.5 s, depth 128 | The same with changes 1 to 5 | `9a8252c9`, 0.5 s, depth 96 |
|---|---|---|---|---|
| Links crossed | 2.13 | 2.57 | 1.24 | 1.20 |
| Declared delay | 20.8, 12.0 | 23.1, 24.0 | 8.5, 6.5 | 8.6, 6.5 |
| Transmission, proxies and wake-ups | 17.8 | 22.2 | 8.7 | 12.0 |
| Relaying | 0.3 | 1.0 | 0.0 | 0.0 |
| Holder on a CPU | 7.5, 4.4 | 5.5, 3.5 | 4.6, 3.2 | 4.9, 3.8 |
| Holder in the run queue | 17.3, 2.8 | 16.8, 2.5 | 11.0, 0 | 10.1, 0.6 |
| Holder without a result | 18.3, 0 | 9.6, 0 | 31.0, 0 | 17.4, 0 |
| **Slot** | 82, 46 | 78, 53 | 64, **18** | 53, **20** |
| Updates a second | 7.9 | 12.4 | 10.3 | 16.3 |

The last column also has the cheaper visits, polls and checkpoints of the time between, and cycled through the scheduler settings below.

- **The tour had become short.** Its run length followed the measured turnaround. The overloaded start made that long, so the tour was redrawn with runs of 1 or 2.
  With long visits, the links per hop rose from 1.2 to 5.9 within one run. The model's 8 ms had assumed a tour that the walk did not use.
- **Holders drew the tour.** A site with a waiting result had no reason to look at a new tour before its turn. The draw takes 25 to 35 ms of CPU time. It was 6 to 8 ms of the mean slot.
- **A link costs 7 to 11 ms beyond its delay,** with a median of 2 to 5, whatever its rate. That is the wait for a CPU at the proxy and at the receiver.
- The 18 to 38 ms "before the proposal" were the draw, the run queue, and work after the token had left, which the event `proposed` includes.

Wrong guesses: queues behind bulk data (links whose sender had any were 6% of all, and 1.5 ms slower), relays (0.04 ms each at the median), fsyncs (none is on the path),
and the token's size (3 kB take 1.2 ms on the slowest link, and about 0.5 ms on average).

## Changes

Changes 1 to 5 ran together, so each gain is that of its own row in the trace.

| | Change | Gain |
|---|---|---|
| 1 | The run length follows the planned depth and the visit time. A fixed depth has the longest runs, because its rate is lowered | 2.57 to 1.24 links. Delay 23.1 to 8.5 ms, and wake-ups 22.2 to 8.7. A checkpoint went to 17 sites instead of 6, since no redraw splits the cohorts |
| 2 | A site draws the tours and finds its successor's path during its visit. The trace had it do so when the visit ended | Planning 6.7 to 0.9 ms in the mean |
| 3 | `Record.replace_fields` encodes directly if the record has no unknown field | `create_child` 0.42 to 0.16 ms at the median, and 2.35 to 0.43 in the mean |
| 4 | The log entry follows the token, the turn shares its schedule, and the poll runs inside the frame's handler | Choosing the work 0.45 to 0.27 ms at the median. The earlier poll has no row of its own |
| 5 | A site's distance is a bit count over prefix masks of the tour | Not on the token's path, and not timed. It replaces a walk along the tour at each idle site for each record |
| 6 | Slowdowns have four levels an octave, rounded up | Simulated, 120 sites, one run each. Depth 24: 20.4 to 21.8 updates a second, and 37 to 15 passes in 25 s. Depth 12: 12.1 to 12.3 |

**Changes 1 to 5 did not raise the rate on these cores.** It fell from 12.4 to 10.3 in that one pair, with the host 97 to 99% busy in both. The CPU limits the rate there,
and a faster token only waits longer for results that the CPU has not produced. It also moves in bursts, so more sites passed: 53 against 20.

Before change 6, a slowdown was divided by 1.2 before it was rounded, so a slow site could start a sixth too late in every round.

### What longer runs cost

Measured with pythia-14m on 600 sites with skew by region, from step 0, one seed each. Runs of the depth divided by the number of regions, against runs of 1:
the label loss was 0.191 against 0.185, with a noise of 0.01, and 0.236 against 0.212 with 4 rows a visit. That is about 10 to 25% more visits, with no separate harm to the worst tenth.
Text was unharmed even by twice that length, but the depth control then began to act. So that length stays the limit, and `auto` uses it only where visits are short.
The first tour has it in any case, since a short first tour would slow the start of every fast walk. A fixed depth was not measured.

## What did not work

| Option | Result |
|---|---|
| A copy of the token to the site four turns ahead, which checks the certificate and rehearses its turn | Half of the sites in one run. Holder's CPU time 3.3 to 3.0 ms, and 20.4 to 18.1 from the last link to the proposal. Too little for a message and a second path through the turn |
| A scheduler slice of 2 ms at a site whose result waits | Half of the sites in that run. Wake-up 8.8 to 7.3 ms, run queue 8.3 to 10.1. The turn is longer than the slice |
| Slices of 20 ms for workers and compute threads | Switched every 3 s in one run. Wake-up 4.8 to 1.9 ms at the median, and 21.0 to 16.9 in all. But the slowest of about 80 reads rose from 0.56 to 0.73 s, and only a shared host gains. Trainers alone were not tried |
| Slices of 8 ms for event loops | Run queue 6.2 to 4.3 ms, with the same cost to reads |
| A tour that prefers short links | Modeled: 8.1 to 7.4 ms at runs of 21, and 16.1 to 15.6 at 3.5. Every tour would prefer the same links |
| Runs that end early or late to use a direct link between regions | Modeled: no gain at an equal mean length. 600 sites have only 92 such links |
| Appending after the first receipt instead of a quorum | Simulated: 13.8 to 14.5 a second at depth 20, and 12.1 to 12.0 at depth 12. A site with a bad uplink would then stall the commits instead of passing |
| Pacing the token at 0.7 of the expected interval, against bursts | Simulated: 20.4 to 19.6 at depth 24, and 21.8 to 21.6 with change 6 |

Not built: letting a late site take its turn 16 turns later, as release 0.5.0 did. It would help most in the first round, in which slow machines are unknown.
It costs two long hops each time, and the bound on the wait counts one turn a round.

## What remains

A hop whose result is ready takes about 30 ms in the mean on a saturated host, and under 20 at the median, against an aim of 15. The links take 8.6 ms and the holder about 3.5, tracer included.
The other 18 are waits for a CPU. So about 13 ms are expected on separate machines, which was not measured. The holder's time is spread over a dozen steps of 0.1 to 0.6 ms that run once a round, on cold caches.

Small depths are still slower than in release 0.5.0. At depth 24, 600 simulated sites saved 15.8 updates a second in their first round and 17.9 in their second (`f666545c`, 30 s each, no version), against 22.5 over 120 s.
The token's path was 14 ms of a 55 ms slot there. The rest is the wait for results, whose weights arrive 0.24 to 0.93 s after their record. Saves also paused for 3.2 s about a minute into the walk, probably at the change of term.

## Depth 0

On 600 nodes, `460da1db` had 87.8 to 88.8% of the ceiling over 160 s, and 89.4 to 90.6% in the second half. Release 0.5.0 had 90.5 to 91.0% over 100 s. None of the changes above was in that commit.
Single runs on 300 nodes, of 45 s, gave 85.6% at `f43ddc6f` and 87.8% in 0.5.0. Ordinary handoffs took as long in both. The rest was:

| Cause | Cost |
|---|---|
| A save waits for a witness round, so a run ends with more unsaved work | 1.0 s against 0.15 s, once. That is 0.5% of 160 s, and 0.1% of the whole scenario |
| The first visit waits for its reservation | 1.1 s, once. The first visit of 0.5.0 took 0.9 s longer than its training too |
| **A site that had surveyed its notes before it reserved** | 0.8 and 1.6 s, at the same one of about 75 visits in two runs |

That site forecast its step at the higher Rényi orders from the survey, whose sample rate differs. It reserved 4.71 at order 5 and spent 6.39, so it held the token for a batch and a witness round.
Such a site now reserves no higher order, like one without any charge. The fix has a unit test. It was not timed on real nodes, and how many sites met this case among 600 is not known.

## Passes under a general overload

A site whose links were measured as slow passed at once, outside the limit on passes. If an overload makes most links seem slow, each pass starts another visit, which adds to the overload.
In a simulation of 16 sites at depth 3, all five times slower and all marked so, there were 71 passes in 10 s. Slow links now count against their sites only while at most four, or a tenth, have them, which gave at most 12.
This was found by reading the code after the walk had stalled on 600 nodes during a version's spread. It was not the cause: a repetition had one pass and no election in the 40 s in which links timed out.
