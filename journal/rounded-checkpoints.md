# Rounded checkpoints

## Problem

On 600 real nodes an update cost 12.7 MB, and the target was 7. Checkpoints took 8.3 MB of it, twice the simulator's
figure. With the 84 MB adapter even the roofline for exact weights was 22 MB, against a target of 25.

Runs on 300 nodes explained the factor of two. A real delta from the version of step 0 had 3.5 MB, because a fixed depth's first
updates are many grid steps large. It crossed about two links for each site, since cohorts of 16 span several regions.
The checkpoints for one or two sites were half of the count, and far less of the bytes.

## Decision

A private update is mostly noise, so the sum of 600 of them has about 5 bits a weight, and the lowest of those are smaller than
the updates that a visit lacks anyway. The acceptor rounds the weights to an odd multiple q of the grid step. The error's variance,
(q² - 1) / 12 steps, is at most half of that of `depth` updates.

- **The variance of an update is measured,** from the norms that acceptors already check. A formula from the settings would be wrong for weak sites,
  which change fewer blocks, and for the large first steps of a fixed depth. There q went from 19 to 7 within 600 updates.
- **The weights are rounded, and not the delta.** Rounding the delta has a little less entropy, one rounding noise instead of two. But the result would depend on each site's
  base. As it is, the record's `grid_multiple` and the ancestor determine the visit's weights, and the simulator's checker still replays every update.
- **q is odd,** so that there are no ties, which would shift all weights in one direction. That costs about 0.2 bit at q = 7.
- **Early on, the count of updates replaces the depth.** Factor B starts at zero, and no noise would hide its rounding yet.
- **Without privacy, and with a tail of diffs, checkpoints stay exact.** No noise justifies the first, and the second could not be verified.

What is lost: a site can no longer check these weights against the ledger. The acceptor does, and the site checks the acceptor's BLAKE3 hash of the result.
A fault between those two steps reaches a cohort's gradients, which are clipped. It cannot reach the token's weights.

This was examined again in the round on bugs. The ledger's hash is modular, so the hash of the rounding error says nothing about its size, and a site could check it only with the error itself: the exact weights.
The fault is no worse than one in the site's own trainer, which the update limit and the evaluation of versions bound.
Naming each version by BLAKE3 was not rebuilt either. Its holder would need the weights, so the token would wait for a download at every publication, as in 0.5.0.
A fault passes the linear hash with probability 2⁻⁷⁸, only a malicious member could forge it, and an export's signed card has a BLAKE3 hash of the values.

## Learning

Measured with `benchmarks.learning.cohorts` on pythia-14m: 600 sites, no sparsity, 4 rows a visit, one seed each. A text loss is uncertain by about 0.01, and a label loss by 0.02.

| Rounding | Text loss after 1,000, 3,000, 4,300 visits | Labels | Final overshoot |
|---|---|---|---|
| None | 3.635, 3.521, 3.481 | 0.213 | 0.62 |
| q = 5 | 3.627, 3.522, 3.491 | 0.195 | |
| q = 16 | 3.647, 3.528, 3.488 | | |
| The variance of `depth` updates (q from 8 to 28) | 3.634, 3.524, 3.486 | 0.206 | 0.73 |
| Four times that | 3.667, 3.547, 3.504 | | 0.79 |

The last costs about a fifth more visits. The error is in both the gradient and the displacement, so it raises the overshoot, and the control loop raises the depth only below 0.75.
Hence half of the largest harmless variance. These runs had no sparse updates and no depth above 75.

## The site's base

A site kept its last checkpoint as a snapshot. Encoding it, and decoding it with the next delta, took 150 ms an update on loaded nodes, their largest item.
Measured on one core with Gaussian weights, median of three:

| | 16 MB, q = 7 | 84 MB, q = 11 |
|---|---|---|
| Before: an exact delta from a version; decoding it with its base; encoding the new base | 3.1 MB; 51 + 33 ms | 16.1 MB; 217 + 205 ms |
| Rounded, from a version's snapshot, a chunk at a time | 1.6 MB; 34 ms | 6.9 MB; 142 ms |
| Rounded, from the last checkpoint, kept plain | 1.3 MB; 14 ms | 5.2 MB; 64 ms |
| Peak memory of decoding, before and now | 21, 16 MB | 104, 51 MB |
| At the acceptor: summing 12 diffs and checking; rounding; encoding | 43; 11; 26 ms | 46; 47; 110 ms |

A base of up to 16 MiB now stays plain. A larger one would take 13 MB as a snapshot, at every site, for a quarter of a download. It is kept only where versions are at least eight rounds apart.

## Results

**Rounding alone,** simulated on 600 sites at `9d03b704`, at depth 128 with 0.5 s visits. Two windows of 10 s, without a version:

| | Updates a second | MB an update | Of that, checkpoints |
|---|---|---|---|
| Exact | 64.8, 70.0 | 6.1, 6.7 | 3.7, 4.2 |
| Rounded | 78.4, 92.9 | 4.3, 4.3 | 1.7, 1.8 |

**Measured** on 300 nodes and 16 cores at depth 64, for 70 s without a version, one run each on a shared host. The second has rounding, the plain base, checkpoints
[before the commit](small-depths.md), the lead for slow links and the [shorter tree](bulk-trees.md) for diffs:

| | Updates a second, from 30 s | MB an update | Checkpoints | Diffs | Nodes' core-seconds |
|---|---|---|---|---|---|
| Before | 12.7 | 11.1 | 6.9 | 3.5 | 0.82 |
| After | 14.6 | 7.6 | 3.4 | 3.5 | 0.70 |

The diffs' tree showed no gain there, where the model predicts 7%. The choice of the learner and the checkpoints' tree came later.

**The 84 MB adapter,** simulated at `d92c1f34`'s rules with `fleet-large-adapter.json 320:10:60:30 --windows 4`. These 120 s include one version:
**15.6 MB an update** against 37 before, at 23.6 updates a second and 259 sites computing. No visit was dropped. Checkpoints take 7.2 MB, diffs about 4.5 and the version 3.

| First three windows | Checkpoints, MB an update | Updates a second |
|---|---|---|
| Sites keep a base of 13 MB | 5.6, 5.4, 7.2 | 26.3, 22.9, 25.2 |
| **The version is the base** | 5.8, 7.0, 8.6 | 26.5, 24.8, 21.4 |

The 84 MB adapter was not measured on real nodes for this entry, and neither was a node's memory.

## Not built

- **A residue code,** which sends each weight modulo a small number, so that any recent base decodes it and acceptors keep none. It needs 3.7 bits where the delta has 2.5 (calculated).
- **Two stages,** a coarse checkpoint for a large cohort and a fresh delta for a small one. Sums grow so slowly that both together are as large as one stage (calculated).
