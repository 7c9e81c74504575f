# One identity for weights

## The problem

A withdrawal named one `weights_hash`. Real nodes showed that the same values go on under other names:

| Event | New step | New hash |
|---|---|---|
| Rollback, lossy recovery | Yes | No |
| Export and import | Yes | Yes: the grid step is rounded to float32, and a linear hash becomes a paged one |

The decision which versions stay was also spread over the merge, the recovery record and the review, and each forgot a promise of another.

## Constraints

At protocol level 1 the manifest can get no field. The authority may be offline, so it may not have the values. The usual reason for an
import is that no site stores the original any more, so the two files often never meet on one disk.

## Options

| Option | Result |
|---|---|
| The import keeps the original's hash, read from `provenance.json` | Misses a copy without that file, and every import that is already in a ledger. Release 0.6.0 refuses the upload of a linear hash |
| A hash of the values in every `Version` | Release 0.6.0 drops the field, and sites match evaluation reports by the whole `Version`, so a mixed consortium would reach no verdict |
| `withdraw` asks a node for all names, and signs them | Fails offline, and for a copy that only another site has pinned |
| Every site hashes every version, and remembers the result | One more decoding per version at every site, and 72 bytes per version for good: 19 MB a year |
| Sites derive the names of an import from its values | Chosen |

## The design

An import has the original's integers, on the grid step rounded to float32. Its hash is therefore a canonical name for the values, the
*values hash*, and follows from the original's page digests. The other direction needs the original's name from the import's values:

- A linear hash is 24 bytes that depend only on the integers, and a suffix for the grid. The import gives those bytes. So a site reads
  a version with a linear hash only once it is withdrawn, and a private consortium with default settings pays nothing. At first it
  never did, and a review showed that the walk then kept waiting for the upload of an import that the withdrawal had made void.
  The same review withdrew an import whose file release 0.6.0 had deleted, so no site could derive its linear name. While a
  withdrawn hash has no known names, sites therefore read the versions with a linear hash too.
- A paged or flat hash covers the float64 grid step. About 2^29 of those round to one float32, too many to try. But a walk uses few
  grids, because an update only divides its parent's. A site reads each version with a paged hash once, and remembers the grid.

Neighbors add to their version lists the grids, and the names and steps of values that were imported, repeated or withdrawn. That
outlives the files, and a wiped site learns it with the list. It grows by about 100 bytes with each such order, like the manifest's ancestors.

`governance.resolve_orders` repeats each order of the manifest for every known step and hash. Everything else compares hashes, as before.
`governance.may_serve` alone says what a site serves, and `retention.select_kept_versions` what it keeps. While any withdrawal exists,
a version with a paged hash is served only after the site has read it. That happens while it is staged, so readers do not wait.

A first design made a holder trust the upload's check. A holder now waits for the names of any weights that it is about to commit,
because a site of release 0.6.0 accepts the upload.

| Adapter in float32 | Reading a paged version: decoding, values hash | The names of an import |
|---|---|---|
| 0.5 MB | 1 ms, 0.01 ms | 1 ms |
| 84 MB | 65 ms, 0.02 ms | 58 ms |

These are medians of three CPU times, on one core of a busy machine, for random weights.

## Pins

A site kept its readers' last eight steps, so one analyst's comparison of the listed versions ended another's bulk job.

| Option | Result |
|---|---|
| Eight for each API key | A site without keys has one reader |
| Refuse a pin beyond the limit | A script that polls old steps would keep every new job from starting |
| No limit | A reader can fill the disk |
| 64, and steps that were requested once go first | Chosen. An hour adds 30 versions by default, so pinning all that a site lists stays below it. A job's step outlives any number of single requests |

## What no fix can reach

- **A site that is cut off.** It is promised to answer reads with `min_step` in a partition of any length. To that site, a partition
  during which a withdrawal was signed looks exactly like one without, so any rule breaks one of the two promises. The same holds for
  `export --step` at a site that has restarted without a neighbor, which is how a site with an expired certificate gets its versions out.
- **`verify` without a network.** Its inputs are the export and the CA's certificate, and neither changes with a withdrawal. It now says
  that it has not checked, and asks a node if it gets `--url`.
- **A paged original whose grid no site of this release has seen,** if it is imported without `provenance.json`. Its name cannot be
  derived from its values. Any kept version on the same grid closes the gap.

A withdrawn baseline stays on the disk until a better version replaces it, as [before](version-governance.md#withdrawal).
