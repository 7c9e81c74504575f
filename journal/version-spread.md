# What a spreading version costs the sequential walk

## Problem

`consortium-private.json` with `region_mixing=skewed` had 89.3% to 90.0% of the ceiling before its first
version, and 86.5% over a round. In a run with the 15 faults on a busy machine, 81 of 1,128 handoffs took over
200 ms and made up 123 of the 195 lost seconds. About 17 s of that were the faults. Most of the rest fell
within 20 s after a version was staged, with single visits overrunning by up to 4 s.

Sampling all processes every 2 s showed why. The 600 downloads ran within 8 s, and the nodes then took 12 to 14
cores instead of 5. Twelve evaluations followed at once, with 5 more. About 40% of the nodes' extra time was in
the kernel: each touches about 25 MB of new memory, and writes 3.9 MB. Real sites share neither cores nor a disk,
but they do share the token's links with the version.

## Options

| change | gain by itself | cost |
|---|---|---|
| Downloads start at random times within 22 s, as they already did under lookahead | the first spread cost 1.5 s of slow handoffs instead of 6 s; the peak is 10 cores | a version reaches all sites after 28 s instead of about 11 s |
| Byte planes are split and joined with shifts instead of a transposition | converting a version 33 to 23 ms, encoding a snapshot 15 to 10 ms | none |

The first row compares single runs on a saturated machine, and only the second run had a raised priority.
With both changes, on an idle machine, three complete rounds with three versions each had 89.9%, 90.4% and
90.3%. In two of them no handoff took over 200 ms. The earlier commit was not run for a round on that machine,
so the gain over its 86.5% on three smaller machines is not all due to the changes. One run with the
15 faults on a quiet machine had 88.2%: 12 of 1,306 handoffs took over 200 ms, 17 s in all.

A spread's CPU time and bytes are nearly what they were. A version differs from the previous one in nearly
every weight, by 4.5 bits, so 600 sites need 1.3 GB of it.

## Not built

- **Storing a version as its diff** would save the conversion and 40% of the write. Every retained version would
  then depend on an older file, and the conversion took a sixth of the nodes' time with a version every 10 s.
- **Merging evaluation reports** before they are passed on. Each of the twelve is flooded by itself, which takes
  about 10 core-seconds in all, and after staggering they arrive too far apart to merge.
- **A better path for the diff.** The search adds up the transfer times of a path, although relays overlap them.
  On 239 real handoffs its paths took 47.1 ms, and the best ones 46.4 ms.

## Under lookahead, on a host that is nearly full

With `auto` on 600 real nodes, the walk used 23 of 32 cores when the first version was staged. In two of three runs it then stopped for good, with 135 to 253 fetch
timeouts. A version costs about 450 core-seconds, which the window of 22 s made 18 cores. Reading the code found three ways in which the spread adds to an overload:

| Amplifier | Change |
|---|---|
| A fetch timed out after 3.8 s and its late reply was discarded. The retry could cost the next source two loads and an encoding | The timeout grows by 0.03 s for each site above 50, up to 15 s more. A retry asks for the snapshot, which is only read |
| A site whose neighbors lacked the version counted as busy, and polled ten times a second | It is idle until a neighbor lists the version |
| All conversions and evaluations fell into about 25 s | The window is 44 s at 600 sites, and at most two fifths of the interval. A site keeps the version's diff for 50 s instead of 20 |

A version is published about 22 s later at that size. Their gains alone were not measured. The spread only started the collapse, which floods of link-state advertisements then sustained.
With those bounded as well, one run of 600 nodes did not collapse, and proposed 3 to 5 updates a second while a version spread within a window of 16 s.

## From staging to publication

On 600 real nodes at full rate this took 84 to 118 s. About half of that was [the walk's clock](walk-clock.md). The rest was the
download window, which had been doubled for the sake of the evaluations. Most of their work was no evidence:

| Change | Gain by itself |
|---|---|
| A private site sample has 32 notes at any speed, so its site no longer times the model first | An evaluation took 0.59, 0.55 and 0.49 s of a core, and takes 0.18, 0.25 and 0.24 s. With 84 MB: 4.0, 4.3 and 5.0 s, and 1.6, 2.3 and 2.4 s |
| The first version's distance is only a fallback, and is the same at every site. Seven evaluators compute it instead of 48 | The other 41 save about 1 s each, or 7 s with 84 MB |
| The window is 22 s again at 600 sites | A verdict waits for 32 s instead of 54 (computed) |
| An evaluator sends its report to the acceptors. The flood waits eight times as long, unless its set reaches the quorum, is complete, or adds an evaluator | 731 frames instead of 2,183, and the verdict comes at the same time (simulated, 24 sites, one run). On 600 real nodes the flood had taken 90,000 frames a version |

The first two rows are measured in one process, alternately with `d79f1dc8`, and exclude the worker's start. The evaluators, their notes,
their noise and the verdict are unchanged. Fewer evaluators, or stopping at the first clear result, would miss damage at a tenth of the sites, and were not built.

With the first three changes (`55ef6be6`, 600 nodes, depth 128, three runs), the first version was staged at 123 s and published at 169 to 172 s.
An evaluation still took 12 to 16 s at the median, because it has the trainers' priority on a host with 28 to 30 of 32 cores busy.
The rate fell from 21 to 26 updates a second to 11 to 15 for 40 s. Evaluations (about 35 core-seconds a version on 200 nodes) and conversions
(20 ms a site, measured alone) explain only a small part of that. The fourth change was not timed on real nodes: its one run, on 200, published a version and then hit its time limit.
On [24 machines](separate-machines.md), 600 sites with the large adapter published two versions.
