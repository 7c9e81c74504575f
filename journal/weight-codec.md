# The weight codec

## Problem

The last diff is the only bulk data on the walk's critical path. With 4 million parameters and a
20 Mb/s link, 0.1 bit per parameter costs 20 ms, and the codec's CPU time adds to that. One
lossless codec has to serve handoff, prefetch, catch-up and publication, so its input ranges from
mostly zero to the full weights. Only NumPy and zstandard are available to the node process.

## Design

zstd's Huffman stage codes bytes, at a minimum of one bit each. One weight per byte therefore
cannot go below 1 bit per parameter. Each chunk of 491,520 weights instead packs digits: five of
radius 1, three of radius 2, two of radius 7 or one of radius 127 in a byte. The radius comes from
a strided sample. Values beyond it go into a list of gaps and values, and chunks with wider values
are stored as byte planes. A byte takes one digit from each of several contiguous rows, so packing
is a few SIMD passes, and unpacking is division by a constant.

If the two versions have different grid steps, the base is rescaled in float64 first, which IEEE
arithmetic makes identical everywhere. Subtraction wraps in the target's type, so no wider
temporary is needed. Eight bytes of the target's hash detect a wrong base. A blob without a base is
padded to one byte per 64 weights, so a small message cannot claim a large allocation.

## Measurements

4 million weights with rounded Gaussian differences, one core, best of five. Decoding includes the
BLAKE3 hash of the result.

| deviation in grid steps | entropy (bits) | encoded (bits) | encode (ms) | decode (ms) |
|---|---|---|---|---|
| 0.25 | 0.312 | 0.433 | 4.1 | 3.4 |
| 0.3 | 0.550 | 0.608 | 3.9 | 3.1 |
| 0.4 | 0.957 | 0.981 | 3.4 | 3.1 |
| 0.6 | 1.458 | 1.504 | 5.2 | 3.7 |
| 1 | 2.105 | 2.164 | 5.8 | 3.7 |
| 3 | 3.639 | 3.713 | 6.0 | 4.6 |
| 20 | 6.369 | 6.423 | 5.3 | 5.8 |

Sixteen weights take 5 us to encode and 9 us to decode. The excess grows below 0.5 bit, probably
because zstd limits a Huffman code to 11 bits and 243 symbols then waste an eighth of the code
space. Real diffs are near 0.9 bit, where the excess is smallest.

These times are from a warm loop. After 50 ms of sleep on a busy host, which is how a node meets a
diff, the medians for encoding were:

| variant | ms |
|---|---|
| one thread | 7.3 |
| one thread, no value beyond the radius | 4.6 |
| chunks on 2 threads | 10.1 |
| chunks on 4 threads | 17.3 |
| zstd's share of the above | 1.4 |
| BLAKE3 on 1 and on 4 threads | 1.8 and 2.1 |

Threads were expected to win, and lost: some 200 short NumPy calls each hand over the GIL, and
each handover waits for a busy CPU. They were not measured on an idle host. A handful of outliers
costs three more passes over every chunk, so the trainer now clamps them away
(`update-rounding.md`).

## Updates as a stream

A visit now yields deltas, for all weights or for some blocks of 256. Format version 2 encodes them
as a series of length-prefixed frames: a header, one segment per 491,520 weights, and the checksum.
A sparse segment has a bitmap of its blocks, which adds 2 kB per 4 million weights. The checksum
comes last, so a segment can leave before the result is hashed, and a receiver adds and hashes each
segment while it is in the cache. Snapshots and diffs between versions keep format version 1.

4 million weights, medians of nine after 50 ms of sleep, on a shared machine. Applying and decoding
include the copy of the parent and the hash.

| update | bytes | encode (ms) | apply (ms) | decode (ms) |
|---|---|---|---|---|
| dense, deviation 0.38 | 461,000 | 3.4 | 3.7 | 5.8 |
| one block in 8, deviation 1 | 134,000 | 1.4 | 2.9 | 3.7 |
| one block in 16, deviation 1 | 72,000 | 1.4 | 2.8 | 3.6 |

Applying does not shrink with the update: the copy takes 0.6 ms and the hash 2 ms
([weight-transfers.md](weight-transfers.md)). At deviation 1, the radius of 2 left 1.2% outliers, and
listing them made encoding take 3.2 ms. The limit on outliers fell from 1/64 to 1/512 of a chunk,
which selects the radius of 7, and gave 1.4 ms and 2% fewer bytes.

Threads were measured again, now with a standing pool on an idle machine. Encoding took 3.3, 3.9
and 4.9 ms on 1, 2 and 4 threads, and decoding 2.9, 3.4 and 4.4 ms.

## Not built

An arithmetic coder would save at most 0.03 to 0.06 bit at the real operating point, and needs a
native dependency. A bitmap with a separate sign stream needs a gather of all nonzero values.
