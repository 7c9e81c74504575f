# Prefetches and versions as diffs

## Problem

With 0.2.0's private settings, all links together carried 66 MB per update on
`consortium-private.json` (450 s of the side commit described in
[critical-path.md](critical-path.md), on a saturated machine). Three things make up that figure:

- The diff crosses about 30 links, to seven acceptors and the upcoming sites. It was 1.08 MB.
- One upcoming site per handoff fetches complete weights from an acceptor, two or three links away.
- Every site fetches each version: 600 snapshots per 120 s, or about three per update.

Sparse updates cut the first item to about 4.5 MB. The other two do not shrink with the diff: a
snapshot of 4 million weights with a deviation of 25 grid steps takes 3.4 MB.

## Design

Every site already stores the newest versions. A request for weights now names up to three of them
as possible bases, and the source answers with the difference. A difference with a deviation of 4
grid steps, which is about what one publication interval of sparse visits adds, takes 2.05 MB.

- All sites ask for a version with the same base, so each keeps the diff that it received for 5 s
  and passes those bytes on. Only the acceptors encode it.
- The recipient converts the diff and its stored base into the new snapshot one chunk at a time, and
  never holds the weights. That takes 14 ms of CPU, against 9 ms to verify a snapshot.
- After a reply that does not verify, the next request names no stored base, because that file may
  be the damaged one. It also makes the source verify its own file. A simulator run had found that a
  source with the only, damaged copy was otherwise asked forever.

The first version named only the staged and the published version. A site that was late for a
version then had no base, since both were the version that it lacked.

## Result

A round of `consortium-private.json` takes 18.0 MB per update, the first spread of step 0
included. The diffs from a version have no switch, so their own share of the
gain was not measured on the scenario; by the sizes above it is about 7 MB.

The cost of publication grows with the sites: at 2,000 it is the largest item.

## Not built

- **Fetching from the previous site on the route** would save about one link per prefetch. That site
  is about to hold the token, and encoding takes 6 to 8 ms of its CPU.
- **A hash that follows the changed blocks.** A tree over 256-weight blocks needs 2,200 Python calls
  for a private update, about what BLAKE3 takes for all 8 MB (1.7 ms). Larger leaves would nearly all
  change. The hash therefore stayed as it was, which also keeps every stored hash valid.
