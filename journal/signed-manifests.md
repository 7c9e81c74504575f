# Changing a consortium with signed manifests

## Problem

Members, links, keys and settings must change while the walk runs. There is no central service,
and the CA key should stay offline.

## Choice

Every change is a complete manifest with the next serial. The authority signs it offline, one node
receives it, and nodes pass it on. A node that missed ten changes needs only the newest file.

Signed deltas were considered and not built. They are smaller, but a node would need every one of
them, and a complete manifest proved cheap enough (degree 4 to 5, the built-in model, one run on a
shared 32 vCPU AMD EPYC):

| Sites | File size | Verify and decode | Propose and check the topology |
|---|---|---|---|
| 600 | 249 kB | 2.9 ms | 0.9 s |
| 2,000 | 825 kB | 6.4 ms | 11.7 s |

The topology check runs only for changes to sites or links. It finds the minimum edge cut, single
sites and whole regions whose loss partitions the network. The first release did not search for cuts
of two or three sites, which takes a maximum flow for every site. CPU time on proposed topologies
with 12 regions, one run each:

| Search | 600 sites | 2,000 sites |
|---|---|---|
| Minimum edge cut alone | 0.8 s | 15.3 s |
| `networkx.node_connectivity` alone | 3.9 s | not run |
| The whole check, as chosen | 0.4 s | 2.3 s |

The chosen check pairs four sources with every other site, and computes a maximum flow only where a
greedy search finds fewer than four disjoint paths. It computes the edge cut only if a small vertex
cut or a low degree exists, so a weak topology still pays for the first row.

## What the signature covers

- A re-encoding of the decoded manifest was rejected: a release that adds a field with a default
  would invalidate every older signature.
- The file's exact bytes were rejected: manifests travel by mail and through Windows machines, which
  change line endings and add byte-order marks.
- The signature covers the JSON text without insignificant whitespace, which survives both.

Record hashes do not have this property, because they hash a re-encoding. This showed when a field
was added to `Record` between `consortium init` and `consortium show`: the same file gave two
genesis hashes. After a release, any change to `Record` needs a new format version.

## Guards

- The authority writes each serial once, with an exclusive link, so two operators cannot sign
  different manifests under one serial.
- The first successor check compared only serials, genesis, model and the site list. An authority
  restored from an old backup could then sign past the current serial and silently undo a
  revocation or a removal. Nodes now refuse a manifest that drops either, or a key.
- A removal closes the site's links at once. One manifest that removes three acceptors would stop
  the walk until a recovery, so `push` limits the live sites removed at a time. Its first
  version always allowed one removal, and skipped the check during a pause. On real clusters of 4,
  5, 6 and 7 sites, one removal stalled the 4-site walk for good (a quorum is 4 of 4), so the limit is
  now the number of spare acceptors, which can be zero.
