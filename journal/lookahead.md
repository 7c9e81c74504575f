# Training ahead of the token

## Problem

A sequential walk uses one of 600 accelerators, and with sparse private diffs it already spends 91% of
its time training. Only parallel work could make it much faster. The goals were three times the
sequential ceiling in updates per hour, a given loss in a third of the time, and twice the speed of
private federated averaging. The first was met and the other two were not: depth 8 reached a loss about
twice as soon, with 2 to 2.5 times the visits. This entry covers that first design, with a fixed depth. Later came
[a depth that follows the rate](automatic-depth.md) and [a faster token](token-pipeline.md), which removed the correction below.

## Design

An early visit is an ordinary visit on an ancestor's weights. The worker rounds it to integer deltas
as always, and the holder adds them to the token's weights. The worker, the budget and the codec
therefore stay as they were, and visits without privacy get lookahead and their replay for free.

- The rate needs the age before the token arrives. Each site ahead adds at most one update, so the
  distance on the route is an upper bound. A result that turns out older is dropped.
- Ancestry needs no list of hashes: records with the same election form one line. Dropping all work at
  each election would charge `depth` sites again, so work on a committed ancestor is kept.
- Moving a late site back on the route would have needed a new proof of the bound on its wait. The
  token waits instead, and a site that was slow starts earlier next time.
- The route grows by twice the depth, but stays shorter than the member count, which keeps that bound.
- The first version trained again whenever a stalled walk let its result expire. It now waits for progress.
- A check of the promises on real processes found that a restored site could train early at an old
  data position, which moved the budget file's position back and had steps charged twice. That position
  now only grows.

## Method

`benchmarks/lookahead_loss.py` of release 0.3.0: the `ontologies` corpus, one topic per region, 600 sites, rank 8, 48
tokens, a constant age. A step reads 16 notes, or 8 where marked *, with the noise scaled to the signal
of the site's full batch. distilgpt2 runs in bfloat16. A cell is the number of updates until a mean of
three reports stays below the loss, for one seed unless it lists more. The sequential walk needs 310 to
392 updates for pythia-14m to reach 3.8, and 124 to 147 (171 and 248 *) for distilgpt2 to reach 3.5.
A dash means that the run ended first, at 360 updates for distilgpt2 and 720 for pythia-14m.

## Age and rate, without correction

The limit caps the schedule, which starts at 1. Loss 3.8 for pythia-14m, 3.5 for distilgpt2:

| Age | Model | Limit 1 | 0.5 | 0.35 | 0.25 | 0.18 | 0.12 |
|---|---|---|---|---|---|---|---|
| 1 | pythia | 303 | 297 | | | | |
| | distilgpt2 | 159 | 155 | | | | |
| 2 | pythia | 274 | 294 | 391 | | | |
| | distilgpt2 | 288 | 289 | 223 | | | |
| 4 | pythia | 289 | 300 | 439 | 456 | 577 | |
| | distilgpt2 | diverges | diverges | - | - | 308 | |
| 8 | pythia | diverges | 454 | 444 | 453 | 552 | 988 |
| | distilgpt2 | diverges | diverges | diverges | diverges | - | - |
| 16 | pythia | | diverges | | 598 | 618 | - |
| | distilgpt2 | | diverges | | diverges | diverges | diverges |

The first guess was a limit of 1 / sqrt(1 + age), which suits pythia-14m and destroys distilgpt2. The
safe limit is 1 / (1 + age), and then the depth adds no progress per second beyond what the schedule's
decay gives away. This is why the loss target was missed. pythia-14m alone would meet it: at age 4 and
a limit of 0.5 it reaches 3.7 in 475 and 499 updates, against about 600 sequentially, at 2.9 times as
many updates per hour. Nothing measured at `init` tells the two models apart yet.

## Correcting for the updates in between

The holder knows what the weights have moved since the ancestor, and using it costs no budget. Loss of
distilgpt2 after 150 and 180 updates; the sequential walk has 3.45 and 3.50:

| Removed from the update | Age 4, limit 0.5 | Age 8, limit 0.25 |
|---|---|---|
| Nothing | diverges | diverges |
| Twice its component along the movement | 3.84, 4.15 | 3.86, 3.87 |
| The same within each factor | 3.69, 4.04 | 3.65, 3.72 |
| **The same within each block of 256** | 3.68, 3.67 | 3.63, 3.66 |
| Entries whose weight has moved far the same way | 3.66, 3.64 | 3.70, 3.69 |

The last variant is about as good, and cost pythia-14m slightly more. With blocks, the limit became
2 / (1 + age). The shipped code, on integer deltas:

| Age | Variant | pythia-14m, 3.8 and 3.7 | distilgpt2 *, 3.5 and 3.3 |
|---|---|---|---|
| 0 | | 310 to 392, 561 to 706 | 171 and 248, 505 and 576 |
| 1 | | | 234, 431 |
| 2 | | | 228, 434 |
| 4 | | 486, 834 | 291, 610 |
| 8 | | 777 and 843, 1,470 and 1,602 | 350 to 405, 736 to 928 |
| 12 | | 993, 1,801 | 424, 1,037 |
| 16 | | 1,257, 2,172 | 494, 1,226 |
| 8 | No correction | 578, 1,141 | 456, 943 |
| 8 | No correction, half the limit | 988, 1,774 | |
| 8 | Once the component | 695, 1,241 | |
| 8 | Three times the component | 905, 1,656 | 351, 809 |
| 8 | Rounded to nearest | 672, 1,243 | 340, 821 |
| 8 | Limit 0.33 | 584, 1,030 | 406 |
| 8 | Limit 0.44 | | 502, after a rise to 4.75 |
| 8 | Rank 48, so one block in six changes | | 320, 760 |
| 8 | The same without correction | | 349, 703 |

The correction is insurance. It costs pythia-14m a third more updates at the same rate, because it also
removes useful signal, and it keeps distilgpt2 stable at age 16, where half the rate had diverged. At
age 8 the limit of 0.22 is just stable without it. Rounding to nearest looks as good or better, with one
seed, and is the next thing to confirm. Updates without privacy are all signal, and are not corrected;
their limit of 1 / (1 + age) was not tuned on real text.

Checks on what was not tuned on, one seed each at age 8. On the `kernel` corpus, distilgpt2 * learned
as much per update as sequentially (4.29 against 4.34 after 900), and pythia-14m reached 4.95 after
about 1,050 updates instead of 660. SmolLM2 * had 2.98 against 2.89 after 210. With full batches of 256,
pythia-14m had 4.03 against 3.85 after 210 updates; the reduced batches had 4.04 against 3.90 to 3.94 after 240.

## Larger batches

pythia-14m, loss 3.8. Four times the batch takes four times as long, so it needs four times the depth
for the same updates per hour.

| Age, limit | Batch 256 | Batch 1,024 |
|---|---|---|
| 0 | 310 | 202 |
| 4, 0.5 | 300 | 286 |
| 8, 0.25 | 453 | over 360 |

The stable rate limits progress, not the noise, so more updates beat larger batches.

## Fresh local steps

A quarter of the batch was read on the token's own weights, as a second release, and added to the stale
sum. pythia-14m at a limit of 0.5 had 3.81 after 360 updates at age 4, against 3.76 without, and 3.84 at
age 8, against 3.87. distilgpt2 at age 4 and a limit of 0.35 reached 3.6 after 163 updates instead of
289. It steadies the walk about as much as the correction does, but would add 125 ms to an update of
155 ms. It was not built.

## Runs in one region

Six visits in a row to one topic hurt more than expected, also sequentially. With runs of 1 and 2,
distilgpt2 reached 3.4 after 113 and 133 sequential updates instead of 239 to 289, and with runs of 1
pythia-14m reached 3.8 after 231. At age 4 and a limit of about 0.2, distilgpt2 reached 3.5 after 194
instead of 308. These are single seeds, and the longer handoffs were not measured, so the route is unchanged.

## Updates per hour

`consortium-private.json` on five machines of 8 cores; 600 nodes did not start on one.

| Version | Depth | Share of the ceiling | Median ms from taking the token to the proposal |
|---|---|---|---|
| No correction | 4 | 278% | 20 |
| No correction | 8 | 374% | 43 |
| Correction; waits for the newest weights | 8 | 386% | 50 |
| The same | 12 | 348% | 77 |
| The parent's weights are stored after the handoff | 8 | 371% to 404% | 27 |

- Half of the sites first chose the parent of the newest record, whose diff was still being decoded.
  Waiting for it lowered the mean age from 9.3 to 8.5.
- Planning the route and the paths was suspected of the 50 ms, and takes about 1. Encoding the receiver's
  snapshot and preparing memory, which used to overlap the visit, were the cause: 43 ms became 24 on 20 sites.
- At depth 8, the ten sites that take 4 s cost a quarter of the time. In the first round they do not
  know their speed, and later they receive weights too late to start four times earlier.

## Federated averaging

A one-process model of what Flower's FedAvg and FedAdam strategies compute with DP-SGD clients, on the
same sites and budget plans; Flower itself was not run. A step reads 4 to 16 notes. Tried: 4 to 32
clients, 1 or 4 local steps, AdamW on the clients or Adam on the server, and one to three rates each.
Server Adam beat the plain mean at one local step (20 rounds against 28 for distilgpt2 to reach 3.5).
With float32 transfers four local steps were best. With 8 bits, one step on 32 clients was, which is the
edge of the sweep, so averaging may be faster still. A round averages fresh gradients from all topics
and suffers from neither age nor runs.
