# Work in proportion to the diff

## Problem

With an 8B model's adapter (42 million weights), a private update changes a sixteenth of the
weights, yet the sender, the receiver and every follower and acceptor copied and hashed all of them.
`loopback-168mb.json` had a median overhead of 76 ms on a quiet machine and 107 ms on another.

## Options

One core, 42 million weights, a sixteenth changed. The times are for adding and hashing alone.

| Hash | Changed pages (ms) | All pages (ms) |
|---|---|---|
| Flat BLAKE3, as in 0.3.0 | 16.5, and a copy of 84 MB | 16.5 |
| BLAKE3 of each page of 256 weights, then of the digests | 58.2 | 325 |
| of 1,024 | 15.4 | 118 |
| of 2,048 | 8.0 | 63 |
| of 4,096 | 5.0 | 37 |
| **of 8,192** | **2.9** | **20.8** |
| A linear checksum of the changed blocks, in float64, without the addition | 3.7 | |

A tree over the existing blocks of 256 weights is slower than no tree: BLAKE3 needs 16 KiB for its
widest SIMD path, and each call costs a microsecond. Pages of 8,192 weights are as fast as a linear
checksum and stay cryptographic, so one name serves records, files and versions. The linear
checksum came back for another reason: it lets a holder name a child without having the parent
([lookahead.md](lookahead.md)).

Applying in place with an undo log was not built. Weights are read by the encoder's threads, by
requests for older versions and by an early visit's ancestor, and each reader would have needed a
lock or a copy. Immutable weights that share pages need neither.

Two details cost memory or time until they were found:

- A page that is a view of its segment keeps the whole segment alive until its last page is
  replaced. By the coupon collector's count that is about four times the adapter, so pages of a
  sparse update are copied.
- Each page has its own canonical integer type. With one type for all, a single weight that passes
  int16 would change every digest, and finding that none does needs a full scan.

## Visits must change whole pages

Random blocks of 256 at a sixteenth touch 87% of the pages. A visit therefore draws aligned runs of
up to 32 blocks, but at least 64 runs, so that a small site's few blocks stay spread out.

The shared learning benchmark, pythia-14m at rank 128 (a third of 1.6 million weights a visit), 600
visits in a shuffled order without skew, four seeds:

| Drawn in | Text loss | Label accuracy |
|---|---|---|
| blocks | 3.718, 3.756, 3.749, 3.728 | 90.8%, 90.5%, 90.1%, 88.9% |
| runs | 3.745, 3.740, 3.744, 3.741 | 90.5%, 89.9%, 90.8%, 89.9% |

The difference is within the seeds' spread. It was not measured at a sixteenth.

## Each change by itself

Codec alone, medians of nine, in ms, on a busy machine:

| Weights, share changed | Sender: 0.3.0, now | Receiver: 0.3.0, now |
|---|---|---|
| 42 million, 1/16 | 28.9, 7.3 | 31.1, 6.1 |
| 4 million, 1/7 | 3.9, 1.6 | 3.3, 1.3 |
| 4 million, all | 8.9, 9.0 | 4.7, 5.8 |

A dense update pays about 1 ms for its 488 calls of the hash. Segments of a sparse update now hold
about 200,000 deltas; with the 86 segments of a dense one, applying alone took 7.3 ms.

The handoff of `loopback-168mb.json`, single runs on that machine, from the end of the last pass:

| Part | With pages | And overlapped |
|---|---|---|
| Rounding, until the node starts to encode | 6 | 2.4 |
| Encoding, sending, decoding | 15 | 16 |
| Shared memory and the model | 9 | 7 |
| Median overhead, with the addition of the noise | 35 | 32, under a load three times as high |

The first version wrote changed pages on a thread, as it did whole weights. The two thread switches
cost 2 ms, nearly as much as the copy.

In alternating runs on an idle machine the median fell from 150 to 56 ms. The target was 25 ms, from 107 on
the machine that set it. What is left follows the diff: 2.6 million deltas pass through the noise, the rounding,
the encoder, three TLS links, the decoder and two copies into the model, with cold caches.

## Overlapping the stages

About 30 functions were timed in the four processes of a handoff, on that idle machine. Each row has three
runs of eight handoffs, and gives the median ms from the end of one visit's last pass to the next one's first.
Rows of one series alternated. Different series had different hosts.

| series | change | ms |
|---|---|---|
| 1 | none | 51, 51, 48 |
| 1 | the trainer gets partial weights after each segment; only the receiver's branch is served before the proposal | 44, 49, 49 |
| 2 | the trainer gets only each segment's pages | 41, 36, 40 |
| 2 | the same, with the stages steered to different CPUs | 44, 41, 41 |

- **Partial weights were in proportion to the adapter.** Copying and comparing a table of 5,127 pages for each
  of 15 segments cost about as much as the overlap saved. With only the changed pages, the time from the last
  decoded byte to the first pass is 2 to 5 ms, and was 7 to 21 ms. These pages are not verified yet, but the
  shared memory records their digests, and the visit replaces any that differ from the verified weights.
- **The receiver's branch first** was not isolated. The time in sending was 1.6 to 3.3 ms either way.
- **The noise is scaled when it is drawn.** Adding it takes 2.6 instead of 3.9 ms, alone on one core.
- **CPU affinity failed.** A write to a Unix socket woke its reader on the writer's CPU in 60 of 60 trials, and the
  traces show stages that wait for each other on an idle machine. Excluding the writer's CPU, and moving a
  node off it at an update's first part, gained nothing that three runs could show, and was removed.
- **A leak came and went.** The check of a visit's privacy cost kept that visit's weights until the next one, which
  then spent up to 90 ms freeing them.
- **Not built:** adding to each page without joining them (0 to 1.4 of 4.3 ms alone), and rounding in one pass
  (1.1 ms). Encoding in the worker would take 5 ms from the sender, but the receiver needs as long as the sender.

The sender's node works for about 20 ms and the receiver's for 16, and they overlap only in part. Reaching 25 ms
needs the addition and the hash on several cores, which the interpreter lock has defeated
[three times](critical-path.md#what-failed). [benchmarks.md](../docs/benchmarks.md) has the current figure.

## Still in proportion to the adapter

A site that visits once a round finds every page changed, so its prefetch and the snapshot that it
stores as the receiver remain whole. Both are off the critical path. An acceptor writes a snapshot
after 24 diffs, and a change of the grid rewrites all pages.

## Old hashes

Weights of earlier releases are named by their flat hash in signed records, so they keep it. A
decoder tries the paged hash first, and the flat one only if the checksum does not match. Their
children get paged hashes.
