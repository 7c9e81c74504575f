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

