# A public limit on every update

## Problem

One flipped exponent bit in a private step gave updates of 1,200 times the planned norm, and all were saved. The rounding refused only a change of
2³¹ grid steps. A rollback did not help, because the site did it again, and nothing named the site. Separately, clipping replaces a gradient that is not
finite by zero, so a site whose every gradient was NaN paid for pure noise and looked healthy.

## The limit

| Option | Result |
|---|---|
| A multiple of recent norms | It needs state in the token, drifts with a slowly failing machine, and refuses a large site after many small ones |
| The site's own planned norm, in the record | It is tighter for small sites, but the faulty machine would state its own limit |
| **The worst case that the manifest allows at this step** | Chosen. Any site can compute it from the record |

A private step is normalized to a root mean square of exactly its rate r, in at most n weights. Rounding to the grid d adds at most d/2 per weight. Random rounding, which
applies only when every change is below d, gives at most d. So k steps have a norm of at most √n · max(kr + d/2, d). Without privacy, the optimizer divides each column
by its root mean square over the visit, so step t is at most √t · r, and rounding adds less than d. Neither bound involves the noise or the notes, so **the probability of refusing a healthy
update is 0**, and a refusal reveals nothing about a note. A margin of 5% covers float32 errors.

At the private defaults the limit is about 1.6 times the norm of a step at the full rate. A fault below it passes, and is left to the evaluation of versions.

## Who checks

- **The worker,** so that a [deferred charge](repeated-failures.md) is never paid for a refused update.
- **The author's node,** on the deltas in shared memory, before any record exists.
- **Each acceptor,** on the difference between the weights and their parent. The first plan was to sum the deltas while decoding the diff, which is
  nearly free. But an acceptor that drops a diff fetches the same weights as a snapshot, and would then vote for them.

CPU milliseconds per update, as medians of five on one core of a busy machine:

| Weights | Changed | Author | Acceptor | Decoding the diff, for comparison |
|---|---|---|---|---|
| 250,000 | all | 0.12 | 0.46 | 0.62 |
| 42 million | 1 in 16, the private default | 1.4 | 6.1 | 13 |
| 42 million | all, as without privacy | 27 | 98 | 155 |

An acceptor checks while its disk writes the weights, but on the event loop. For large dense updates, the sum during decoding would be a worthwhile fast path.

## Why a refusal cannot stop the walk

A refusal only withholds a vote. The holder keeps sending heartbeats, so a refusal also counts as suspicion, and a quorum of refusals regenerates the token.
If a minority has accepted the update, the candidate waits half its timeout for a quorum of promises without it. Failing that, the update may be committed, so it is adopted and gets its votes.
An acceptor also votes unchecked if it has no earlier weights in memory. Requiring them would turn every restart of an acceptor into a
second transfer. In that case the author's two checks must have failed as well.

The author leaves the route after two refusals, because one could come from a faulty acceptor.

## Gradients that are all NaN

Counting the rows that are not finite would reveal whether a certain patient was sampled. A noisy count would cost budget. Before each private visit, the worker instead
runs one row of padding through the step's own backward pass, at constant weights. That is one row more than the batch, and depends on no note. It misses a fault that only other shapes trigger.
